# A download that was paused at its end went on behind the caller's back

**How it showed.** `ridgeline_get` was cancelled during its last sync. It said so, and the file was replaced later, with no call
running. The same call then began from byte 0, or said that another download was writing the file.

**Cause.** The sync and the rename were one step on another thread, which outlived the call and kept the lock.

**Fix.** Only the sync runs there, and before the last check of the key. The call itself renames, so it either ends with the file in
place or leaves a part. A call waits for the threads of a cancelled one, by the rule that installs had (`turn.rs`).

**Test.** `a_save_that_is_cancelled_at_its_end_places_nothing_and_the_same_call_goes_on`.

**Cost.** The caller's task blocks for the rename and for one sync of the folder.

Found by: a tester of the clients.
