# `get` lost a file's mode, and a power cut undid it

**How it showed.** `get -o` turned a file of mode 0700 into 0644. A power cut after it had exited 0 brought the old
file back.

**Cause.** The part was a new file with the default mode, and its folder was not synced after the rename.

**Fix.** A part takes the old file's mode before any byte is written, without set-user-ID and the like, and its owner
and group where it may. The commit syncs the folder, unless that cannot be opened or its disk cannot do so.

**Tests.** `a_replaced_file_keeps_its_mode_and_a_private_one_is_never_open_to_others` and
`a_file_that_get_has_replaced_stays_replaced`.

**Cost.** One more sync for each file.

Found by: the audit of 0.3.0.
