# A far voter fell behind, and one crash stopped delivery

**Showed:** With two replicas near and one 400 ms away, with 2% loss and CUBIC, the leader was killed after a few large
publishes. Every edge answered 503 for 43 to 120 s.

**Cause:** the near pair acknowledged each commit in 2 s, and the far voter took half a minute over it. A new leader signs
nothing until a majority has its first entry, and so all before that.

**Fix:** a long change is logged only once every voter holds it, but for one whose transfer fails or that has been silent
for 5 s. That waits for a voter's path, never for its disk or its log.

**Test:** `the_one_far_voter_is_not_left_behind_by_a_full_commit`.

**Cost:** a large publish goes at the pace of the furthest voter: on that path, 26 to 35 s for 4,000 files in place of 2 s.
A voter that falls silent holds long changes up once, for 5 s.

**Left:** commands of 0.3.0 would time out meanwhile, so theirs wait only for a majority, as do expiries. And small changes can still
outrun a far voter, if they keep coming faster than its path carries them
(`the_one_far_voter_is_not_left_behind_by_many_small_commits`). Holding those back until every voter has logged
them would let one hung disk stop all changes.

Found by: a tester of the registry.
