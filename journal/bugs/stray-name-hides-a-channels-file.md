# A stray name hid a file of a channel's release

**Showed:** Over HTTP, `CHANNEL/file` gave other bytes than the release's file.

**Cause:** an undo brought a name back with no look at channels, and a channel that left its own folder was not
checked for names under it.

**Fix:** the leader refuses both before the log. An undo is let through if a revoked key moved the channel last,
because the channel may need those very names to go back.

**Test:** `no_name_hides_a_file_by_an_undo_or_by_a_channel_that_leaves_its_folder`.

**Cost:** to move a channel out of its own folder, delete it, retire what is under it, and set it again.

Found by: the audit of 0.3.0.
