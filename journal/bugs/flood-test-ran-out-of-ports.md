# A test's flood used up the machine's ports

**Showed:** On a loaded machine, `a_flood_from_a_stranger_or_from_one_member_leaves_other_members_their_turn` failed.
Beside 40 busy loops its flood "was never turned away". Run over and over, it met "Address already in use".

**Cause:** the test needed its flood to outrun a budget of 500 connections a second, in real time. Each connection that
was let in kept its port for a minute after it closed. With few ports left, or little CPU, the flood slowed to under that
rate, so it was never turned away, and took the remaining ports from every other test too.

**Fix:** the flood moves the listener's clock, by 50 µs a connection, and ends each with a reset. The listener was right.

**Test:** the same, with the same bounds. It now takes about 1,000 connections however slow the machine is.

Found by: the full test run.
