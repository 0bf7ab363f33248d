# A deleted delta kept its tree from being mended

**How it showed.** Every origin had lost part of a release. Publishing it again failed, since `--delete-deltas` had deleted a delta in the same tree.

**Cause.** A tree can be made again only from all of its files.

**Fix.** A delta from another release gets a tree of its own, and so does the list of ancestors. Mending packs a tree as its bindings say, so older trees come out as they were.

**Test.** `the_same_command_mends_a_release_whose_base_has_become_paid`.

**Cost.** One more tree for each small delta.

**Left.** A release that an earlier version published has the old packing. It must be published under a new name, with `--no-delta`.

Found by: a review.
