# An expelled leader could not vote for its successor

**How it showed.** `a_folder_from_a_backup_takes_no_seat_from_a_replica_that_it_lacks` failed in 2 of 329 runs on two CPUs. In those,
the lead had moved to the replica that the test expels last. The registry was left with two voters and no leader, for good.

**Cause.** An expelled replica is heard until it has lost its vote, but only with the key of its latest record. A folder that lacks a
replica's record signs an expulsion with a random key, and one that has missed a rotation uses the earlier key. So the others refused
the replica as soon as they applied its expulsion. It handed over the lead, and its successor could not ask for its vote.

**Fix.** The key in an expulsion decides nothing. An expelled voter is heard with the key that Raft's membership has for it, or with
a later one that the operator has signed. So such an expulsion also no longer admits a replaced key until the vote is gone.

**Tests.** `a_folder_from_a_backup_expels_a_leader_that_it_lacks` and `the_key_in_an_expulsion_does_not_decide_who_is_heard`.
The first test is unchanged.

**Cost.** If a rotation has not reached Raft's membership when the expulsion comes, the replaced key is heard until the vote is gone.
That is what an expulsion with no rotation allows too.

Found by: the full test run on two CPUs.
