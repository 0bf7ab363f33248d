# A line that sagged passed for a policer

**How it showed.** A line fell from 30 to 0.5 Mbit/s behind a buffer of 250 kB, which then held 4 s. `get` from a lone edge exited 5 in 11 of 12 runs. 0.4.0 failed in none of 12, and in one of 6 earlier.

**Cause.** [A path that drops a quarter of its frames](a-busy-edge-kept-players-behind-a-policer.md) had come to count as policed, whatever else was known. The full buffer dropped as much.
The client left for TCP, and each new connection was given up before its first answer had crossed the queue.

**Fix.** That rule holds only while none of the last four round trips is 500 ms over the session's shortest. A policer has no queue.
Ten runs on that line then had no failure, but their readers still waited 17 to 34 s for their next bytes once.

Simulated downloads that left datagrams within 50 s of the sag, of 8:

| Sag, Mbit/s | Queue, s | Without the rule of a quarter | With it | Fixed |
|---|--:|--:|--:|--:|
| 30 to 0.5 | 2, 4 or 8 | 0 | 8 | 0 |
| 30 to 1 | 3 | 0 | 8 | 0 |
| 10 to 0.5 | 1; 2; 4 | 6; 0; 0 | 8 | 6; 2; 0 |
| 100 to 0.5 | 4 | 8 | 8 | 8 |

**Test.** `a_line_that_sags_behind_a_long_queue_is_not_taken_for_a_policer`.

**Cost.** A policer behind a long queue is left by the older rule only, and so not while the edge has a line.

**Open.** The client keeps asking at its old rate for many seconds after a sag. After a deeper one it still leaves datagrams
(`a_line_that_sags_from_100_mbit_behind_a_long_queue_keeps_to_datagrams`). A download by TCP failed on the first line in 9 of 9 runs, and with 0.4.0 in 7 of 9.

Found by: a tester of the client's paths.
