# A thief could block its own revocation

**Showed:** A stolen key, or an expelled node, sent 5 MiB requests on 400 links: `key revoke` timed out, and a replica
took 2.6 GB. Idle links kept out the key's owner, and idle detours the operator.

**Cause:** every frame was read and decoded on the port's one thread before any check. At 512 links the newest was
refused, and a detour counted against the key of the replica that carried it.

**Fix:** a frame's length is read first. A long one needs good standing and one of its key's 16 turns for each MiB,
and is decoded on another thread, where lists end at 4,096 items. Queries that read the disk and moves of channels
take a turn too. A revocation takes none, and all who ask for the tables share one encoded copy. A new link displaces
the oldest one of the address that has most, so a thief that reconnects displaces only itself. A detour counts against
its client's key at both replicas.

**Test:** `a_long_frame_is_left_unread_if_its_sender_is_expelled_or_is_a_relay`,
`a_key_revokes_itself_beside_a_thiefs_idle_links_and_unfinished_frames`, `a_thiefs_detours_count_against_its_own_key`.

**Cost:** one key has at most 16 costly requests under way on a replica. Until it is revoked, a thief can hold up the
publishes of that same key.

Found by: the audit of 0.3.0.
