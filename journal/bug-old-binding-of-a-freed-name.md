# One edge kept players from a name that was freed and published again

**How it showed.** The old binding's key was still valid. An edge that showed that binding made the name "revoked"
beside an honest edge. If it also refused the content, the honest edge's bytes were taken for forgeries until the time-out.

**Cause.** A later binding with other bytes always counted as a revocation, and the client started over only if the
old key was revoked. Bytes that did not fit a binding were never a reason to doubt the binding.

**Fix.** Until a second edge has had its say on a binding, bytes that do not fit make the client ask their sender for the
name. A later binding with other bytes is then remembered, so the old one is never taken again, and the call starts over.
`Client::get` waits for the first segment, so that it can start over before its caller has seen a length.

**Not fixed.** `Client::open` has returned the old length by then, so the first read of a range or of a release's part ends as
unavailable. Asking two edges in every `open` would end that, but adds a round trip to each ranged read, and was not built.

**Tests.** `freed::*`, of which `one_edge_cannot_fail_a_read_of_the_new_bytes` is expected to fail.

**Cost.** One bulletin and one look-up after a false first segment.

Found by: a review of the fixes near it.
