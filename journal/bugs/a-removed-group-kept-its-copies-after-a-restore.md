# A removed group kept its copies after any restore

**How it showed.** Once the registry had ever been restored, a removed group freed its disks only after a hold.

**Cause.** Giving up the names left their trees with none, and after a restore such trees are spared.

**Fix.** The commit that gives the names up drops their trees, which the heir has confirmed. Trees that had no name, or have a doubted file, stay spared.

**Test.** `a_group_that_is_removed_after_a_restore_deletes_its_copies`.

**Cost.** None.

Found by: a review.
