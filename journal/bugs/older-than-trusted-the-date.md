# `--older-than` trusted this machine's date

**How it showed.** On a host that was 31 days ahead, `retire --older-than 30d --now` deleted that day's replays.

**Cause.** It compared the registry's dates with the local clock.

**Fix.** It uses the earlier of the two clocks. The registry has no question for its time, so the command has it log an
entry that moves nothing, and reads that entry's date. Counting only up to the last publish would never retire the last
names of a publisher who has stopped, so that is just the fallback for a full history.

**Test.** `ages_go_by_the_registrys_clock_if_this_machines_is_ahead`.

**Cost.** About 100 bytes of history, in the runs where the publisher's last date does not settle it.

**Still open.** With a full history, ages stand still at the last publish, so it warns and exits 0 with nothing due. A date with no entry needs a new request.
`a_full_history_does_not_stop_retiring_by_age` is expected to fail.

Found by: the audit of 0.3.0.
