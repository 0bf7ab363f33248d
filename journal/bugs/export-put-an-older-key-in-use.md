# An export put an older key in use

**How it showed.** A folder had only the newest key, from `--key`. A full export added the older ones, and its user then published under
one of those, which a rotation was about to revoke.

**Cause.** Keys are used in the order in which they were saved.

**Fix.** After an older key, the export saves the newer ones again, which renumbers their files.

**Test.** `exporting_an_older_key_leaves_the_newest_in_use`.

**Cost.** None.

Found by: a review of the operator's commands.
