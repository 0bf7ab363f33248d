# Replacing a key reset downloads at an edge with a slow line

**How it showed.** With 10,000 names and 10 Mbit/s to the edge, it was 8,191 entries behind when `key resign --all` exited 0, and
level 2 s later. An HTTP download of a name that was signed again late was reset 1 s after `key revoke`.

**Cause.** The revocation comes with the bulletin, ahead of the entries, and bytes under a revoked key were held for only 1 s.

**Fix.** A relay that is behind [borrows the bindings](lagging-edge-proved-no-name.md) that are in use. While it is behind, it holds
such bytes until the end of the last lease under which the key was valid. That is as long as an edge that had not heard would send them,
so the bound of 10 s stands.

**Tests.** `replacing_a_key_fails_no_download_at_an_edge_with_a_slow_line`, and
`a_revoked_key_ends_its_downloads_in_time_at_an_edge_that_is_behind`.

**Cost.** At an edge that is behind, what the kernel holds under a revoked key is cut off up to 8.3 s after the revocation, where it was
about 2 s. Nothing more is written meanwhile.

**Tries that failed.** Opening the link on demand: its handshake waited behind the pages until it was too late.

**Still open.** A signature that takes longer than that lease comes too late. Until it has come, the edge cannot tell the download from one
that the revocation must end. `a_download_outlasts_a_key_whose_new_signature_takes_longer_than_a_lease` is expected to fail.

Found by: a tester of the relays.
