# A retire by age gave no reason

**Found by** a review.

**How it showed.** `retire --older-than` found nothing due, and did not say why, if most replicas had had their disks for less than that age.

**Cause.** It explained only a leader that had not counted for long enough. The answer is cut back to what most seats agree to.

**Fix.** If that leaves no entry at all, the command says so, and that every name is new to a new disk.

**Test.** `a_retire_by_age_says_why_no_name_is_old_enough`. It plants that answer in a sole replica, since no test can choose the leader of three.

**Cost.** None.
