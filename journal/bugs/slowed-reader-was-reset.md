# A reader who slowed down was reset as stalled

**How it showed.** A reader took 10 MiB fast, and then a steady 1,000 bytes a second. It was reset within two minutes, though the manual
resets only one that stalls for 60 s.

**Cause.** The time-out ran from the last write. What the kernel was given at the fast pace lasted this reader for longer than that.

**Fix.** Once nothing has been written for a second, the sweep asks the kernel what is acknowledged, and any more counts as progress.

**Test.** `a_reader_who_slows_to_a_trickle_is_not_taken_to_have_stalled`.

**Cost.** One system call a second for each stalled connection, and the time-out comes up to 2 s later. A trickle still holds no place in
a full table.

Found by: a tester of clients.
