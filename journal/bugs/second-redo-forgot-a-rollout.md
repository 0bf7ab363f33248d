# A second redo forgets a rollout

**Found by** a check of clients' records, with two restores and a replaced key. It is open, and no fix has been tried.

**How it shows.** A restore loses a channel's move and the rollout that followed. The rollout's release is lost too, or is under a revoked
key. The redo moves the channel, and exits 1. Once the release is mended, the next redo exits 0 with no rollout.

**Likely cause.** The first redo settles for the move alone (`Return::lesser_states`). That is logged in the new era, so the second takes
it for a decision made since the restore, and leaves the channel alone.

**Test,** expected to fail: `a_rollout_that_one_redo_could_not_bring_back_is_brought_back_by_the_next`.
