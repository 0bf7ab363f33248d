# A far voter fell behind, and one crash stopped delivery

Partly overtaken by [the seats](../seats.md). Commands of 0.3.0 are no longer served, so only a voter that was away falls behind. But it must now
apply a state before it signs it, so `confirm_early` no longer keeps delivery going once seats are in force, and the test of that is expected to fail.

**Showed:** With two replicas near and one 400 ms away, with 2% loss and CUBIC, the leader was killed after a few large
publishes. Every edge answered 503 for 43 to 120 s. Ninety small publishes, ten at a time, left that voter half a minute behind too.

**Cause:** the near pair acknowledged each commit in 2 s, and the far voter took half a minute over it. A new leader signs
nothing until a majority has its first entry, and so all before that.

**Fix:** changes keep the pace of the furthest voter (`raft/pace.rs`). A long one, or an expiry's, is logged only once every voter
holds it, but for one whose transfer fails or that has been silent for 5 s. Short ones are acknowledged at once, but share a window of
64 KiB until every such voter has logged them. Each keeps its room for at most 2 s and 16 round trips, so a voter that is
catching up, or whose disk has just hung, slows changes and cannot stop them. Keys take turns at the window. Rollbacks and
other brief changes have one of their own: in the same one, they waited 42 s behind 25 publishers while a far voter caught up. The
operator's records and revocations need neither.

**Test:** `the_one_far_voter_is_not_left_behind_by_a_full_commit`, `the_one_far_voter_is_not_left_behind_by_many_small_commits`, and
`a_voter_that_logs_nothing_stops_no_changes`. In `raft/pace.rs`, `a_rollback_does_not_wait_for_the_room_that_commits_hold`.

**Cost:** publishing goes at the pace of the furthest voter: on that path, 26 to 35 s for 4,000 files in place of 2 s.
A voter that falls silent holds long changes up once, for 5 s, and meanwhile lets short ones through at 32 KiB/s. While one at 400 ms
catches up, short commits get 8 KiB/s.

**Left:** a command of 0.3.0 gives up after 15 s, and cannot be told to wait. So its long changes wait only for a majority
(`the_one_far_voter_is_not_left_behind_by_an_older_commands_full_commit`), and its short ones for at most 5 s. Holding them longer would fail publishes that
work today.

So a new leader no longer waits for its first entry before it signs (`reads.rs::confirm_early`). Whatever was acknowledged is before that entry, so
it is enough to have applied all of those, and to hear from a majority. `delivery_outlasts_a_leader_whose_far_voter_is_behind` failed
7.5 s after the kill without that. Changes still wait for the far voter. So does delivery if the leader died before it could say that
its last entry was committed: nobody can then tell whether that was acknowledged.

Found by: a tester of the registry.
