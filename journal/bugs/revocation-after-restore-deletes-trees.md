# After a restore, a revocation deleted later uploads at once

## How it showed

A file was published after the last backup, the registry was restored, and the key was revoked. Origins deleted the bytes
within 4 s, where the manual gave a day in which publishing again uploads nothing.

## Cause

A commit does not release an upload's pin. When the restore took the name, the tree had only that pin left, so it looked like
an unfinished upload, and those end with their key.

## Fix

A rewind of the index forgets pins, as the loss of the index does. Both void the origin's receipts, so no commit can race a
deletion. A tree with no name and no pin may have had a name, so it is kept for as long as a retired one: `hold_seconds`.

## Tests

`a_tree_whose_name_a_restore_lost_outlasts_its_upload_and_its_key` in `tests/cluster/publishing/evidence.rs`, and
`a_tree_whose_pins_were_lost_with_the_index_waits_the_whole_time` in the collector.

## Cost

Such trees count against the quota for a week by default, and not a day. `publisher abort-uploads` frees them.

Found by: the audit of 0.3.0.
