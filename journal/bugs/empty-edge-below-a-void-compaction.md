# An empty edge could not start once a compaction's signer was gone

**How it showed.** The cores had compacted by one replica's word, and that replica was expelled or got a new key. An edge with
an empty disk then never came to serve, while the cores said `ok`. Past 262,144 gaps no replica signs a new compaction, so a
round of new keys did the same for good.

**Cause.** The edge refused the void compaction and asked for whole pages, which the cores no longer had. They fetched those
from the registry only for children of version 0.2.

**Fix.** A core fetches dropped entries for any child.

**Test.** `an_empty_edge_starts_below_a_core_whose_compaction_has_become_void`, in `follower/tests/following/compactions.rs`.

**Cost.** Such an edge copies the dead entries too, and each core borrows one page at a time.

Found by: the audit of 0.3.0.
