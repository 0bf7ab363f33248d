# A folder's key filled the history with rollbacks

**Showed:** It rolled 50 channels back and forth, and the game's next release was refused.

**Cause:** no allowance stops a rollback, and the limit on their pace is for each channel.

**Fix:** the leader refuses such a key's moves once three eighths of the history are used. Its retires can add half,
which leaves an eighth. It can still rescue a channel from a revoked release.

**Test:** `a_folder_keys_rollbacks_leave_room_for_the_next_release`.

**Cost:** past that point a rollback needs the publisher's own key.

Found by: the audit of 0.3.0.
