# An offline upgrade left accounts readable

**Found by** a tester of upgrades.

**How it showed.** With the root key offline, `overlay seat` and `publisher set` both exited 0, yet anyone could still read the
account from an edge, and the folder handed out the old `seats.toml`.

**Cause.** An offline folder learns that a seating is in force only from `overlay seat --in-force`, which nothing named. Until then
it signs accounts in the form that nodes of 0.4.0 can read.

**Fix.** Between signing the upgrade and hearing that it is in force, the folder cannot know which form is right. So it signs no
account, and names the step. So do `overlay seat`, the guide and the changelog.

**Test.** `no_account_is_left_readable_after_an_upgrade_with_the_root_key_offline`.

**Cost.** An operator who signs the upgrade too early can change no account with the new command until the last node is upgraded.
