# A busy edge kept players behind a policer

**How it showed.** `a_path_that_throttles_datagrams_is_left_for_tcp` failed once on a busy machine: most bytes had come by UDP. Ten copies of its download at once,
on 32 cores with a load of about 200, showed that again. They also showed stalls of 1 to 3 s, which fail the same test.

**Causes,** from the client's log.

- A trial of TCP waited for as long as the edge had a line, and a wait of 5 ms at the edge counts as one for 2 s. The policer meanwhile dropped half of what that edge sent.
- A policer was recognised only if the line seemed three times as fast as the best recent rate. On a busy host both estimates jump.
- The edge says that requests are in line, but not that they have left it. If their frames were then dropped and they filled the window, nothing showed that for 1 or 2 s.
- A pause of the edge passes for a flood. A request that had been served, and whose frames were all dropped, was then repeated eight times under its own number, for up to 3 s. An edge ignores those.

**Fix.** A path that drops a quarter of its frames counts as policed whatever the estimates say, and is left at once, line or no line. Requests that are in line for 150 ms, and three times
the longest recent wait, are followed by one for a single frame, whose answer passes them. The further repeats for a flood end 300 ms after the first try.

Old and new clients ran side by side against one edge, ten of each at once, under that load:

| Client | Downloads | Most by UDP | A stall of over 1 s |
|---|--:|--:|--:|
| Old | 130 | 5 | 27 |
| With no request for a single frame | 130 | 0 | 36 |
| Old, later | 200 | 0 | 23 |
| Fixed | 200 | 0 | 1 |

**Tests.** `a_path_that_drops_a_quarter_is_tested_at_once_however_slow_its_line_seems`, and the three in `datagrams/tests/policed.rs`.

**Cost.** A session that meets a long line sends two more requests, until it has learned the wait. An urgent trial loses its unfinished segments.

**Not done.** Frames that are dropped after a wait in line still cost up to 2 s if nothing is left to ask for, as at the end of a file.

Found by: a run of the whole suite. [Replacing further connections early](a-second-new-address-cost-two-seconds.md) was suspected, but the fault showed without it.
