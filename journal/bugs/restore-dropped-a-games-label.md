# Following the restore runbook dropped a game's label

**Showed:** a lost release was published again without `--channel`, as the redo requires. It inherited no label, nor did later ones, and a wrong `channel set` replaced installs with another game.

**Cause:** a label is inherited only through `--channel` or `--delta-from`, and neither works before the redo.

**Fix:** origins still hold the lost label's file. The redo looks for it, for each lost release that a channel had in the end, and exits 1 until that release has a label.
It names the label if an earlier release has the same.

**Not taken:** giving such a release its channel's earlier label. It may have had none, and a wrong label lets a launcher replace a game with no copies.

**Tests:** `a_redo_asks_for_the_label_of_a_lost_release_that_is_published_again_without_it`.

**Cost:** origins list the publisher's unbound trees. If none answers, or the hold is over, the loss goes unnoticed.

Found by: a tester of restores.
