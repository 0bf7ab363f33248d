# Files that were shipped once had no history

Overtaken in part by [recorded-relations.md](../recorded-relations.md).

**How it showed.** A rollback to a release that shipped the settings as any file displaced the player's. So did an update during which the game wrote
its profile. A library that a thief had marked `once` outlived `key undo`, and so did settings that a thief had shipped in place of the studio's.
An update with nothing to do failed on a full disk.

**Cause.** Only the two manifests at hand said which files were `once`, and nothing said who had written one. Whether it was there was asked
before the download. Its row was dropped by the next update, which so had to write the record.

**Fix.** `.ridgeline/once` has each such file's release, key and digest. A changed file stays the player's in a rollback. An unchanged one is
replaced by a release that ships it as any file, which lets a studio mend a wrong mark. It is displaced if its key is revoked and its release is not
served under another. The commit looks again before it writes one, and leaves no row.

A first version kept a changed file under every later release, and knew a release by its name alone. A tester showed that a damaged file was then never
repaired, nor one that a thief had marked and altered, and that a freed name hid the thief. So the file also has each release's digest, and the ancestors of the last to mark anything.

It is a file of its own, since a launcher of 0.4.0 that comes back with a rollback would refuse a record of a later format for good.

**Tests.** `releases/once.rs`.

**What that broke.** A player cannot tell a thief's release from an honest one that was retired before its key was revoked, so unchanged files of that
got today's defaults too. Now a release's list of ancestors ends with the digests of the earlier ones that the studio vouches for. Launchers of 0.4.0 pass over those bytes.
Trusting every ancestor was not taken: a nightly build follows a thief's release before anyone knows. So the signing record must have the base.
It must have the base's list too: a tester had a thief add one to the studio's release, by `channel set --delta`.

**Cost.** Up to 8 KiB more for an update of a game with such files. A release that the next one's machine has no record of still counts as a thief's, since nothing
tells them apart (`a_change_of_keys_leaves_what_an_unrecorded_release_has_shipped_once`). A `once` file of a thief's stays if it has been changed since: it may be a save.
Keeping the unchanged files of such a release would keep a thief's library too, so the file is displaced, and the player has a copy.
An update asks about each key that is not the wanted release's.

Found by: testers of installs, of rights and of a studio's week.
