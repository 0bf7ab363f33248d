# A slow `verify` or `update` undid a later update

**Showed:** both exited 0, and the folder held the earlier release.

**Cause:** the channel or the record was read before the lock was taken.

**Fix:** `request.rs` locks first. A folder that is no install yet is still made only once the secret is known to be right, and the
call is refused if another has installed something meanwhile.

**Tests:** `a_slow_update_or_repair_does_not_undo_a_later_update`.

**Cost:** the lock is also held while a call waits for its first answer.

Found by: the audit of 0.3.0.
