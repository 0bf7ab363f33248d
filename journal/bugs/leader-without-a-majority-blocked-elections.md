# A leader without a majority kept the others from electing

**How it showed.** One replica of five was down, and the leader lost its route to all but one neighbour. The three sound replicas elected
nobody, and all delivery stopped for good. With the leader cut off from two, and a third's disk hung, delivery went on but no change did.

**Cause.** The leader went on sending heartbeats, so its neighbour neither stood nor voted, and the other two were no majority.

**Fix.** After 2.5 s without a majority, a leader hands over to a voter that it still reaches and that has one (`raft/callers.rs`). One whose log has
stopped hands over to a voter that reaches a majority without those that log nothing.

**Test.** `a_leader_that_reaches_one_of_five_does_not_keep_the_others_from_electing` and
`a_leader_whose_majority_has_a_voter_that_logs_nothing_gives_way_to_one_with_a_sound_majority`.

**Cost.** One more call at level 2.

**Rejected.** openraft's `quorum_loss_probe_interval` silences a leader to all for 5 s at a time, which would put off every recovery. Handing over whenever the log stops would end
delivery where most disks hang, since no vote could be stored.

Found by: a tester of the registry.
