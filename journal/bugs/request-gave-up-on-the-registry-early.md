# A request gave up on the registry after 4 s with 503

**How it showed.** With its core frozen for 4.7 s, an edge answered a request for a new name with 503 after 4 s. The manual
promises to wait for 8 s, and then 504.

**Cause.** The wait for a round had a time-out of its own, inside the request's. The frontend's test passed because its mock
had none.

**Fix.** `Directory::catch_up` has no time-out and cannot fail. Each caller sets its own: 8 s for HTTP, and 4 s for a child's
ask or a begun response, as before.

**Test.** `a_request_for_an_unknown_name_waits_a_whole_lease_for_the_registry`, in `tests/cluster/partitions.rs`.

**Cost.** While the registry is away, such a request holds its place twice as long.

Found by: the audit of 0.3.0.
