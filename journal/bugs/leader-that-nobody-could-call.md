# A leader that nobody could call kept the lead

**How it showed.** A firewall dropped calls to the leader's control port, or a replica behind one won an election. All delivery stopped
for good, while three replicas of three said `ok`. With the publish port walled in, no publish or revocation got through.

**Cause.** Raft runs on links that the leader opens, and those still worked. But a follower signs a bulletin only after a call to the
leader, and a detour calls the same publish port as its client.

**Fix.** Replicas probe each other twice a second. A leader that no majority has called for about 2.5 s hands over, and is unhealthy if it
cannot (`raft/callers.rs`). A replica whose detour cannot reach the leader's publish port says so on a Raft link, and gets the lead.
At first a central leader was handed it back 6 s later, for being nearest. It now comes last for half an hour.

**Test.** `a_leader_whose_control_port_nobody_can_call_passes_on_the_lead` and
`a_leader_whose_publish_port_nobody_can_call_blocks_no_revocation`, and `the_lead_does_not_go_back_to_a_central_replica_whose_publish_port_is_shut`.

**Cost.** One more call at level 2. A flood that keeps replicas off the leader's publish port can move the lead, at most once in 5 s.

**Rejected.** Carrying detours to the control port would let anyone with a key load the threads that run Raft.

Found by: a tester of the registry.
