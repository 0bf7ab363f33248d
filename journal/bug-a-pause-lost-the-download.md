# A pause lost most of an update on a slow line

**How it showed.** At 5 Mbit/s, paused every 20 s, an install of real programs fetched 49 MB and kept 8.7. At 2 Mbit/s it never advanced.
A preload did the same, and so would a kill or an outage.

**Cause.** About 32 MiB of frames or records came side by side, whatever the line, and each is stored only once it is whole.

**Fix.** What is partly downloaded is bounded by the most that the line has brought in 4 s, and at least 2 MiB. A longer frame comes alone.

**Not built.** Storing partial frames would need a new format, and checks for bytes that cannot be unpacked yet.

**Test.** `a_pause_on_a_slow_line_keeps_most_of_what_has_come`.

**Cost.** An update starts with 2 MiB under way, and needs a few more round trips to fill a fast line.

Found by: a tester of the clients.
