# An edge that was behind proved no name, and followed no channel

**How it showed.** Over 8 s behind a large publish, an edge refused our client, and answered 504 through a channel, also for names
that it had cached.

**Cause.** A player wants a binding proved against its own bulletin, which takes the hashes of the missing entries. A request through a
channel waited for the whole catalogue, since a missing entry might bind its path.

**Fix.** The edge asks its core for the proof (`follower/src/borrowed.rs`), and a core that is behind too asks a replica. It hands that
on only if it knows the name, has no later entry for it, has the registry's word that nothing up to that bulletin withdraws it, and may
use the key. So a stolen core can delay a name, but cannot bring one back or have it denied. A request through a channel goes on once
the withdrawals are known, if the registry lets nobody publish its path. An undo still can, so withdrawals now list names that come back.

A tester found four gaps in the first version. An update failed, since it waited for the edge to deny a delta: it now does without one
after 5 s. The edge said "busy" for names that it could not prove, so players waited for it to confirm a healthy edge's denial. Only HTTP had a binding borrowed when a parent disputed its key: now any fetch does. And a question about a withdrawn
name got no proof, so the edge gave up its link for another core's, whose handshake waited behind the pages.

**Tests.** `our_clients_download_outlives_new_signatures_at_an_edge_that_is_behind`, `our_client_opens_a_live_name_at_an_edge_that_is_behind_a_large_publish`,
`a_channel_leads_to_known_files_at_an_edge_that_is_behind_and_hides_no_new_one`, and `follower/tests/following/withdrawals.rs`.

**Cost.** An edge keeps two more links open to a core, and a core one to a replica. While it lags, each name that players open costs about
1 KB on its line for each bulletin, and their bulletins come from the leader. Names that only the missing entries bind still wait,
and so does a search for a secret build's file. An update may fetch in full what a delta would have saved, and launchers of 0.3.0 cannot update there.

**Tries that failed.** A local bulletin needs a link of its own, whose handshake waited 9 s behind the pages.

Found by: the audit of 0.3.0.
