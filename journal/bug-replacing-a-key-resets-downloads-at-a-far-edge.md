# Replacing a key resets downloads at an edge with a slow line

**How it showed.** With 10,000 names and 10 Mbit/s to the edge, it was 8,191 entries behind when `key resign --all` exited 0, and
level 2 s later. An HTTP download of a name that was signed again late was reset 1 s after `key revoke`. New requests only waited.

**Cause.** The revocation comes with the bulletin, ahead of the entries, and bytes under a revoked key are held for only 1 s. Neither
command waits for the edges.

**Still open.** The edge cannot hold on for longer: the kernel goes on sending what it has, which must end within 10 s of a
revocation. `key revoke` must never wait. `key resign` could, but a publisher has no way to ask an edge how far behind it is, and that
was not built. The manual's steps now include the wait.

**Test.** `replacing_a_key_fails_no_download_at_an_edge_with_a_slow_line`, which is expected to fail.

Found by: a tester of the relays.
