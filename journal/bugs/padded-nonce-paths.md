# One core could make an honest edge useless to players

**How it showed.** A core padded its bulletins' nonce paths to 64 steps. Its edge said `ok` and stayed with it, and every `get`
through that edge failed.

**Cause.** Nodes and players had the same limit, so the steps that the edge's own tree added took the path past it.

**Fix.** A node takes only a path that leaves room for each tree below it: 48 steps for an edge, and 32 for any other. The
fullest tree adds 16. A longer path counts as a bad bulletin, and the next parent is asked.

**Test.** `no_path_that_a_node_takes_is_too_long_for_those_below_it`, in `follower/tests/rounds.rs`.

**Cost.** None: an honest path to a core has at most 28 steps.

Found by: the audit of 0.3.0.
