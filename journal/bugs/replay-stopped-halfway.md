# The redo's replay left a channel on a retired release

**Showed:** a channel went from 1 to 2 and on to a hotfix, and 2 was retired. With the hotfix lost, `redo --force` gave every player 2. No release had this.

**Cause:** the replay passes through overtaken states, and nothing went back when its last step was refused.

**Fix:** such a channel returns to where it was before the replay.

**Tests:** `a_channel_whose_last_target_is_lost_is_not_left_on_a_retired_release`.

**Cost:** the log shows that return under the author of the refused move.

Found by: a tester of the fixes to restores.
