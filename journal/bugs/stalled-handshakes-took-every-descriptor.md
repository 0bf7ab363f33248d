# Stalled handshakes took all of a replica's descriptors

**Showed:** On hosts with a hard limit of 1,024 open files, 800 silent connections a second from many addresses made
`key revoke` time out.

**Cause:** strangers and the reserve may each have 512 handshakes under way, whatever the limit.

**Fix:** each also takes at most an eighth of the limit. The oldest makes way, as before.

**Test:** `strangers_who_stall_leave_descriptors_for_other_work`.

**Cost:** none with a limit of 4,096 or more, and the packaged service has a million. At 1,024, a flood leaves a
stranger's handshake 0.6 s, which is too little from another continent.

Found by: a test of the publish port under floods.
