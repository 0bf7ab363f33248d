# A pause lost most of an update on a slow line

**How it showed.** At 5 Mbit/s, paused every 20 s, an install of real programs fetched 49 MB and kept 8.7. At 2 Mbit/s it never advanced.
A preload did the same, and so would a kill or an outage.

**Cause.** About 32 MiB of frames or records came side by side, whatever the line, and each is stored only once it is whole.

**Fix.** A file's download begins only when those before it lack less than the line has lately brought in 3 s, or 1 MiB. One then often
runs alone, so under a rate limit it asks for three bursts ahead. They are cut again if the limit falls: at first they kept their size,
and a tester saw 30 s of silence and then 2.9 MB at once. Cutting only the last ones missed a limit that fell during a read.
Another tester found that each stream still let through the burst for which it was waiting. A burst now gives up its turn when the limit falls to under half
(`a_burst_that_awaits_its_turn_is_cut_again_when_the_rate_limit_falls`).

**Tried.** A bound on unfinished jobs, in place of files. Readers that waited for their turn kept what they had read ahead, so a pause of
many plain files kept 30% where it had kept 72%. And a lone frame came one burst a round trip: 110 s for 40 under a limit, from a far, cold edge.
A tester of the fix found both. They are now 90% and 41 s.

**Not built.** Storing partial frames would need a new format, and checks for bytes that cannot be unpacked yet.

**Tests.** `a_pause_on_a_slow_line_keeps_most_of_what_has_come`, `a_lowered_rate_limit_lets_no_further_burst_of_the_old_size_through`.

**Cost.** An update starts with 1 MiB under way, and needs a few more round trips to fill the line: in single runs from a far, cold edge, 60 s
for 52 and 14 s for 13. Files that began just before the line slowed down still come side by side.

Found by: a tester of the clients.
