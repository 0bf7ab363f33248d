# A hand-over replaced an edge that served with one that could not

**How it showed.** An edge that was behind, for a slow line or a full disk, served its live names. From 20 s after a take-over it
answered 503 or 504, also for cached names. 0.3.0 refused there with or without a take-over.

**Cause.** A successor accepts after 20 s, ready or not. An edge served while behind only if its catalogue had been complete since the
process started, since one that is read from disk may not be the registry's. A plain restart had the same effect.

**Fix.** A replica's word on withdrawals now names the root of the entries before them. If that is the root of the stored catalogue,
a new process serves from it. An edge that is over 8 s behind also hangs up on a successor before it gives anything up, since on a line
with a long queue the successor's handshakes may not get through.

**Cost.** Such an edge is upgraded only once it has caught up, or by a plain restart. An edge that starts behind costs a replica one more
read of each entry that it lacks. One that starts empty does not ask.

**Tests.** `a_take_over_leaves_an_edge_that_is_behind_serving`, `an_edge_that_starts_behind_a_large_publish_serves_its_live_names` and
`one_from_disk_is_served_from_only_once_a_replica_has_vouched_for_it`. The second now shortens the line's queue before the restart. It
held 9 s of packets, and a handshake is given 5 s, so the new process could get no lease.

Found by: a tester of the relays.
