# One lost tree blocked every removal of a group

**How it showed.** `--remove-group` exited 5 for good if the heir lacked any tree, even another publisher's.

**Cause.** The heir answered for its whole store.

**Fix.** It counts only that publisher's trees. If one of those is lost, publish it again or delete its name.

**Test.** `only_its_own_publishers_lost_tree_holds_up_a_removal`.

**Cost.** A look-up for each lacking tree.

**What failed.** The first version also excused a tree that every origin had denied. A tester started the old group without its disk, removed it, and
brought the disk back. The group then deleted the only copy.

Found by: a tester's lead.
