# A rollback deleted a mod that 0.3.0 had adopted

**Showed:** a release bundled the player's mod under 0.3.0. After the upgrade, going back removed it with no copy.

**Cause:** 0.3.0 recorded it like any shipped file. An install whose `install.details` is lost is in the same state.

**Fix, in part:** with no details, a file is taken for the player's if its times show that no update staged it: it was never
renamed after its last write, or that write is dated before its making. If most of the install's files and most of its bytes look so, it was copied, and
the times are ignored.

**Still open:** a mod that was moved into place has the times of a staged file, and the same record, so nothing tells the two apart.
So it is after a `chmod`, with links, on FAT, and in a copied install. The only whole fix is to keep every file of such an install when a
release first changes it. That would leave up to a second copy of the game on every player's disk, to save bytes that a
release has also published.

**Tests:** `a_mod_that_an_earlier_version_adopted_outlives_the_rollback`,
`an_adopted_mod_that_is_larger_than_the_game_outlives_the_rollback`. Expected to fail:
`a_mod_that_was_moved_in_before_an_earlier_version_adopted_it_outlives_the_rollback`.

**Cost:** a shipped file that the player restored from a backup under 0.3.0 is displaced once.

Found by: a review of the fixes near it. A tester of the clients found that counting only bytes lost a large mod.
