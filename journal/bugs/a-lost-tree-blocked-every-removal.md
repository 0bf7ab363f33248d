# One lost tree blocked every removal of a group

**How it showed.** `--remove-group` exited 5 for good if the heir lacked any tree, even another publisher's, or one that the old group had lost.

**Cause.** The heir answered for its whole store.

**Fix.** It counts only that publisher's trees, and none of which every origin of both groups is sure to have nothing. A damaged copy still counts, since its good parts would go.

**Test.** `trees_that_no_removal_can_lose_hold_up_none`.

**Cost.** A look-up for each lacking tree.

Found by: a tester's lead.
