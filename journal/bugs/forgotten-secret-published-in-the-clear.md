# A forgotten `--secret` published in the clear

Overtaken by [secrecy.md](../secrecy.md).

**How it showed.** It did so after a rollback to another channel's older release, for any single file, and once a secret
release of 0.2.0 was deleted.

**Cause.** Only a return to what the channel had held counted as a rollback. Files were not checked. The search left out
names that were gone, unless they had a mark.

**Fix.** A move to anything older than what the channel has held is a rollback too. A file is refused beside a secret
release, and on a channel that points to a secret one or was just rolled back from one. The search covers names that are
gone.

**Test.** `tests/cluster/undo/forgotten_secrets.rs`.

**Cost.** A public file beside a secret one needs `--public`. Each file costs one more question to the registry, and
four or so with a channel. A first release of a channel reads all the names that the publisher ever had. A secret file
of 0.2.0 has no mark, so a single file's folder is read too. Doing that for every replay would load the leader, so a folder
of over 256 names that has none gets an entry that says so. A 0.2.0 program may add one later, so the leader then logs
an entry before its commit, and that folder is always read. A leader of 0.3.0 does not.

Found by: the audit of 0.3.0.
