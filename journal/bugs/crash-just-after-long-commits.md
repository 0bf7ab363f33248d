# A leader's crash just after long commits stopped delivery

**How it showed.** One replica of three was 400 ms away, with 2% loss. The leader was killed while that one lacked an entry or two. Cached
names got 503 for up to 17 s, while both survivors said `ok`.

**Cause.** A replica that refuses entries gives openraft a sample of its log, but our reply left that out. So the new leader began in the
middle of its log, and sent up to a megabyte that the far replica already had. Long changes went whole, since a replica dropped what it
held as soon as it had looked it up.

**Fix.** The reply has the sample (`Appended`), so the leader sends only what is missing. A replica holds a change until its log has taken
it, and after that finds it in the log.

**Test.** `a_new_leader_sends_a_voter_that_is_a_little_behind_only_what_it_lacks`, where no large frame can reach that voter, and
`entries_are_completed_with_the_very_bytes_or_not_at_all`.

**Cost.** None. Between replicas of which one is 0.3.0, the leader searches as before.

Found by: a tester of the fixes.
