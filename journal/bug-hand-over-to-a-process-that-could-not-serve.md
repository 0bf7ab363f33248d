# A hand-over replaced an edge that served with one that could not

**How it showed.** An edge that was behind, for a slow line or a full disk, served its live names. From 20 s after a take-over it
answered 503 or 504, also for cached names. 0.3.0 refused there with or without a take-over.

**Cause.** A successor accepts after 20 s, ready or not. An edge serves while behind only if its catalogue has been complete since the
process started, since one that is read from disk may not be the registry's. A plain restart has the same effect.

**Fix.** None yet.

**Tests.** `a_take_over_leaves_an_edge_that_is_behind_serving` and `an_edge_that_starts_behind_a_large_publish_serves_its_live_names`,
which are expected to fail.

Found by: a tester of the relays.
