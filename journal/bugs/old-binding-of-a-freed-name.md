# One edge kept players from a name that was freed and published again

**How it showed.** The old binding's key was still valid. An edge that showed that binding made the name "revoked"
beside an honest edge. If it also refused the content, the honest edge's bytes were taken for forgeries until the time-out.

**Cause.** A later binding with other bytes always counted as a revocation, and the client started over only if the
old key was revoked. Bytes that did not fit a binding were never a reason to doubt the binding.

**Fix.** Until a second edge has had its say on a binding, bytes that do not fit make the client ask their sender for the
name. A later binding with other bytes is then remembered, so the old one is never taken again, and the call starts over.
`Client::get` waits for the first segment, so that it can start over before its caller has seen a length.

At first `Client::open` still returned on one edge's word. So a first ranged read ended as unavailable, and `ridgeline_stat` gave a
retired file's length and digest. Now every `open` asks a second edge of the region, as those of releases and empty files did.
An edge that is alone in its region was still believed, and could serve a retired name, so the next region is now asked about it.
Only that one: if all were, a player who can reach few edges would wait at every `open`.

**Tests.** `freed::*`, `a_regions_only_edge_cannot_serve_a_retired_name` and
`one_edge_cannot_serve_a_retired_name_while_the_other_has_yet_to_greet`.

**Cost.** One bulletin and one look-up after a false first segment. One more look-up and round trip for each `open`, and where a region has one edge, one to the next region for each name. For a
name that is under a second old, the second edge may need its next round: a small update then took 0.7 s in place of 0.06.

Found by: a review of the fixes near it.
