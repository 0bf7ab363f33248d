# A log on a hung disk kept a leader from handing over

**How it showed.** A leader's stderr was a file on the same disk as its data, and that disk hung. It said so at `/healthz` but kept the lead,
and every revocation timed out.

**Cause.** Each log line was a blocking write. The one that announced the hand-over stopped the task that was to make it.

**Fix.** A node's lines are written by a thread of their own (`src/logging.rs`). A caller waits 100 ms for its line, so a crash still loses
none, and not at all while an earlier one is stuck.

**Test.** `a_log_that_takes_nothing_holds_nobody_up_and_later_gets_the_first_lines_in_order`.

**Cost.** One thread. Past 4,096 waiting lines, further ones are lost.

Found by: a tester of the registry.
