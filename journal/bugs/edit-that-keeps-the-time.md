# An edit that kept length and time was lost, or stayed

**Showed:** a 65 MiB file was overwritten with no copy, and a small one that the release left alone stayed edited after exit 0.

**Cause:** a stamp was length and time of writing, which a tool can put back.

**Fix:** whatever is to be replaced or removed is hashed. Stamps also have the inode's time of change, read after our own rename,
in the new file `install.details`, so that 0.3.0 still reads the record. Inode numbers were left out: FAT and FUSE make new
ones at each mount. A stamp that differs at the commit is settled by the digest, since a hard link changes it too.
Setting a file's mode renews its stamp only if that still held, or it would hide an edit made during the download.

**Tests:** `edits_that_keep_length_and_time_are_seen_and_kept`, `an_edit_during_an_update_is_not_hidden_by_a_change_of_mode`,
`a_file_that_was_only_touched_or_linked_is_not_the_players`.

**Cost:** large changed files are read once more. The first update after the upgrade, or after a copy, reads the whole install.

Found by: the audit of 0.3.0.
