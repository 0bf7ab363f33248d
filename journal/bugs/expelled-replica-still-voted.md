# `overlay expel` exited 0 while the replica still voted

**How it showed.** The leader of two replicas was expelled and stopped at once. In 2 runs of 8 the other never elected a leader, and all
delivery stopped. After a power cut just then, the others waited for the expelled replica.

**Cause.** The command returned once the record was committed. Taking the vote is two later commits, which need a majority of the old voters.

**Fix.** `expel`, `apply` and `sync` ask the leader for its voters until no expelled replica is among them. After 20 s they exit 5, and say
that the expulsion is in force and the replica should keep running.

**Test.** `a_replica_can_be_stopped_as_soon_as_it_is_expelled`.

**Cost.** A query at link level 2, and a few round trips for each expulsion of a replica.

**Rejected.** Holding back the registry's reply would cover older commands too, but `sync` could then never deliver the second of two
expulsions that need each other.

Found by: a tester of the operator's tools.
