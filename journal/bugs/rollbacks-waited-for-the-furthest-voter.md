# Rollbacks waited for the furthest voter

**Showed:** With one replica 400 ms away and 2% loss, a rollback or a `retire --now` took 10 to 29 s during large publishes, and
commands of 0.3.0 timed out.

**Cause:** [a long change waited for every voter](far-voter-fell-behind.md) while it held its publisher's line and its room in the
backlog.

**Fix:** it crosses first, and takes those places afterwards. An expiry is chosen under that line, so it waits only for a majority.

**Test:** `a_retire_does_not_wait_for_a_full_commit_to_reach_the_one_far_voter`.

**Cost:** a change that the leader's last checks refuse has crossed for nothing, and each change is encoded twice.

Found by: a tester of the fix.
