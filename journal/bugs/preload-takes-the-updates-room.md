# A game that fitted was refused once it was preloaded

**Showed:** 90 MB installed on a disk of 130 MB, but not after `--download-only`.

**Cause:** the preload and the staged files need room at once.

**Fix:** if deleting the release's preload, or else all preloads, makes enough room, the update does so and starts again.
At first it also deleted them when a moved folder's disk was the full one, which gained nothing.

**Tests:** `a_game_that_fits_the_disk_still_does_once_it_is_preloaded`, `a_preload_is_kept_when_it_is_another_disk_that_is_full`.

**Cost:** on such a disk the release is downloaded twice.

Found by: the audit of 0.3.0.
