# A second redo forgot a rollout

**Showed:** a restore lost a channel's move and the rollout that followed. The rollout's release was lost too, or was under a revoked
key. The redo moved the channel, and exited 1. Once the release was mended, the next redo exited 0 with no rollout.

**Cause:** the first redo settled for the move alone, or for ending an earlier rollout, as the root key. The second took that for a decision made since the restore.

**Fix:** what a redo settles for is logged under the author and date of the channel's last lost act. Later runs, and origins at a later restore, already take such entries for replays.
An abort that names no release and then finds no rollout leaves a note, so that the lost one stays away. At first any repeated abort counted, even one of an earlier release
(`a_repeated_abort_of_an_earlier_rollout_keeps_no_lost_one_away`).

**Not taken:** settling only with `--force`. The redo after a forced one would still have forgotten the rollout.

**Tests:** `a_rollout_that_one_redo_could_not_bring_back_is_brought_back_by_the_next`, `so_is_one_whose_predecessor_a_forced_redo_has_ended`,
`a_move_by_hand_between_two_redos_overrules_the_lost_rollout`, `an_abort_that_finds_no_rollout_after_a_forced_redo_outlasts_the_next_one`, `a_rollout_outlasts_a_redo_that_moves_its_channel_after_delivery_has_resumed`.

**Cost:** `channel log` gives such a half step to the key that made the last lost one.

Found by: a check of clients' records, with two restores and a replaced key.
