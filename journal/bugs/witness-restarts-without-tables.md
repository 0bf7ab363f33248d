# Origins that restarted just after a change gave no lease

Found by a tester of quorums.

**How it showed.** Every replica and origin was killed just after a move of a channel, and only the origins came back. Delivery did not resume.

**Cause.** A witness stored each head at once, but its tables only every 2 s. It gives no word for a head whose tables it lacks.

**Fix.** The head's file also has the rows that the file of tables lacks. Past 64 of those, the tables are written first.

**Test.** `each_stored_head_has_its_tables`.

**Cost.** A new format of `witness/head`. A change now and then waits for the whole tables to be written.

**Left.** An origin that reboots while every replica is down cannot count, and the witnesses take only so many revocations. Both have tests that are expected to fail.
