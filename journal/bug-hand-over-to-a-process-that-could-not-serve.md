# A hand-over replaced an edge that served with one that could not

**How it showed.** An edge that was behind, for a slow line or a full disk, served its live names. From 20 s after a take-over it
answered 503 or 504, also for cached names. 0.3.0 refused there with or without a take-over.

**Cause.** A successor accepts after 20 s, ready or not. An edge serves while behind only if its catalogue has been complete since the
process started, since one that is read from disk may not be the registry's. A plain restart has the same effect.

**Fix.** An edge that serves while over 8 s behind hangs up on a successor before it gives anything up, and logs why. Having the
successor fail instead would not do: the old process then starts again, and has forgotten as much.

**Cost.** Such an edge is upgraded only once it has caught up, or by a plain restart.

**Still open.** A plain restart, and a hand-over in the first 8 s of a long lag. A new process would have to prove that its stored
catalogue is a prefix of the registry's before it has the rest, which was not built.

**Tests.** `a_take_over_leaves_an_edge_that_is_behind_serving`, and `an_edge_that_starts_behind_a_large_publish_serves_its_live_names`,
which is expected to fail.

Found by: a tester of the relays.
