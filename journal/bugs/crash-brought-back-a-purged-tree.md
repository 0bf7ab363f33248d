# A crash brought back a purged tree

**How it showed.** An origin died after its index had dropped a purged tree, and before the space was freed. After the start it
had the tree again, and counted it against the quota for as long as a hold.

**Cause.** A start adopts the whole trees that the index does not list. With no name and no pin, such a tree looked like one
whose name a restore had taken. The entry that ended it lay behind the index, so it was never read again.

**Fix.** If the index has read any of the catalogue, a tree that it does not list was deleted or never got a receipt. It is
adopted as dropped. An index that is being rebuilt reads nothing until the search is over, so its trees are kept as before. So is
any tree that the catalogue names, since nothing is collected until the origin has caught up.

**Test.** `a_purged_tree_whose_space_a_crash_left_unfreed_is_deleted_again`, in `tests/cluster/publishing/evidence.rs`.

**Cost.** The few trees of an upload that a crash caught between pack and index are sent again, unless it resumes within seconds.

Found by: a review of the fixes near it.
