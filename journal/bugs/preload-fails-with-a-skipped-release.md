# A preload fails if a release that it skips is retired meanwhile

**Shows:** `update --download-only` along a chain of deltas exits 3 if a release in between is retired during it, and 4 if that one's key is revoked.
Its own release is live, the install is untouched, and a second run succeeds. 0.3.0 does the same.

**Cause:** an update takes blocks in place of a delta that has gone. `Preloading::follow` has only its first plan.

**Fix:** if something that it reads has gone, the preload makes one new plan. If its own release has gone, that fails in the same way.

**Test:** `a_preload_outlasts_the_retire_of_a_release_that_it_skips`.

**Cost:** a preload of a release that is withdrawn meanwhile fails a few requests later.

Found by: a tester of the clients.
