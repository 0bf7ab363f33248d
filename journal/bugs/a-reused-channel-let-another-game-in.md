# A reused channel let another game in

**Found by** a tester of clients. Version 0.4.0 has it too.

**How it showed.** An install of `fern` had once followed a channel for playtests, which the studio then used for `moss`. An update
from `moss`'s own channel exited 0, deleted `fern`, and kept no copies.

**Cause.** The labels of what the followed channels point to *today* were taken for the install's own.

**Fix.** An install's own label decides. If it has none, the channels' labels can still refuse a release, but a match no longer
spares it the test of resemblance.

**Test.** `a_reused_channel_lets_no_other_game_replace_the_install`.

**Cost.** An install with no label that has little in common with a labelled beta must first update by its own channel. So must
one whose game has been given another label since it was last updated.
