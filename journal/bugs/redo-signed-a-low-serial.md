# After a redo, an old outbox file brought back a replaced ticket key

**Showed:** submitting all files again after a restore made a leaked key's tickets valid.

**Cause:** the redo signed the restored serial plus one, and the lost records had higher ones.

**Fix:** it signs a serial that no replaced record exceeds, even if nothing else differs. The last lost record can still be submitted, and then brings back raised quotas too.

**Tests:** `no_record_that_had_been_replaced_can_follow_the_mended_one`.

**Cost:** delivery waits for a redo whenever an account has lost more than one serial.

Found by: a tester of restores.
