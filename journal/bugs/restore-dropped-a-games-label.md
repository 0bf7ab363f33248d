# Following the restore runbook dropped a game's label

**Showed:** a lost release was published again without `--channel`, as the redo requires. It inherited no label, nor did later ones, and a wrong `channel set` replaced installs with another game.

**Cause:** a label is inherited only through `--channel` or `--delta-from`, and neither works before the redo.

**Fix:** origins still hold the lost label's file. The redo looks for it, for each release that has been published again and that a channel gets back, and exits 1 until that has a label.
It names the label if an earlier release has the same.

The first version also asked for releases that were still absent. That held delivery back for a thief's release, which the operator had taken off the channel.

**Not taken:** giving such a release its channel's earlier label. It may have had none, and a wrong label lets a launcher replace a game with no copies.

**Tests:** `a_redo_asks_for_the_label_of_a_lost_release_that_is_published_again_without_it`, `a_redo_asks_for_no_label_of_a_lost_release_that_the_operator_has_overruled`.

**Cost:** origins list the publisher's unbound trees. If none answers, or the hold is over, the loss goes unnoticed.

Found by: a tester of restores.
