# A leader without a majority kept the others from electing

**How it showed.** One replica of five was down, and the leader lost its route to all but one neighbour. The three sound replicas elected
nobody, and all delivery stopped for good.

**Cause.** The leader went on sending heartbeats, so its neighbour neither stood nor voted, and the other two were no majority.

**Fix.** After 2.5 s without a majority, a leader hands over to a voter that it still reaches and that has one (`raft/callers.rs`).

**Test.** `a_leader_that_reaches_one_of_five_does_not_keep_the_others_from_electing`.

**Cost.** None.

**Rejected.** openraft's `quorum_loss_probe_interval` silences a leader to all for 5 s at a time, which would put off every recovery.

Found by: a tester of the registry.
