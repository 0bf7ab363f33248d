# A rollback deleted a mod that 0.3.0 had adopted

**Overtaken:** the part that was open is fixed by [keeping the difference](../install-record.md#files-whose-owner-is-unknown).

**Showed:** a release bundled the player's mod under 0.3.0. After the upgrade, going back removed it with no copy.

**Cause:** 0.3.0 recorded it like any shipped file. An install whose `install.details` is lost is in the same state.

**Fix:** the details now list the files that an update wrote. Any other may be the player's, and is displaced when a release has
no file at its path. That also covers a mod that a launcher of 0.3.0 adopts after a newer one has run, unless that one had written the same path.

For a file that is replaced, the times decide. It is taken for the player's if they show that no update staged it: it was never
renamed after its last write, or that write is dated before its making. If most of the install's files and most of its bytes look so, it was copied, and
the times are ignored. That was the first fix, and alone it lost every mod that had been moved into place.

**Still open:** such a mod has the times of a staged file, and the same record, so nothing tells the two apart when a release replaces
it. So it is after a `chmod`, on FAT, and in a copied install.

**Tried:** keeping every file that no update is known to have written ([the patch](../../experiments/keep-every-old-file)). It passes the
open test. But it keeps the old copy of each file that any patch touches, on the disk of every player who has an install of 0.3.0, until they
delete it: up to a second game, and a full disk refuses the next update. That harms far more players than the bug, whose lost bytes a release has also published.

**Tests:** `a_mod_that_an_earlier_version_adopted_outlives_the_rollback`, `an_adopted_mod_that_is_larger_than_the_game_outlives_the_rollback`,
`a_mod_that_was_moved_in_before_an_earlier_version_adopted_it_outlives_the_rollback`, and the stored install of 0.3.0. Expected to fail:
`a_mod_that_was_moved_in_before_an_earlier_version_adopted_it_outlives_its_patch`.

**Cost:** each file of 0.3.0's that a release drops or renames stays in `displaced`. So does, once, a shipped file that the player restored from a backup under 0.3.0.

Found by: a review of the fixes near it. A tester of the clients found that counting only bytes lost a large mod.
