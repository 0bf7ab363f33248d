# A rollback deleted the player's mod

**Showed:** a release bundled a file that the player had already, and going back removed it.

**Cause:** what was found to be right became ours, with no trace of where it came from.

**Fix:** `install.details` lists adopted paths, which are displaced when they are dropped or replaced.

**Tests:** `what_the_player_had_before_a_release_bundled_it_outlives_the_rollback`.

**Cost:** each file of a copy that was installed by other means is displaced once, when a release first changes it.

Found by: the audit of 0.3.0.
