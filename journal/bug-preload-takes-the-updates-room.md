# A game that fitted was refused once it was preloaded

**Showed:** 90 MB installed on a disk of 130 MB, but not after `--download-only`.

**Cause:** the preload and the staged files need room at once.

**Fix:** if deleting the release's preload, or else all preloads, makes enough room, the update does so and starts again.

**Tests:** `a_game_that_fits_the_disk_still_does_once_it_is_preloaded`.

**Cost:** on such a disk the release is downloaded twice.
