# A leader whose disk hung blocked every change

## How it showed

With its filesystem frozen, the leader kept leading and said `ok`. Every publish and revocation timed out.

## Cause

Heartbeats need no disk, by design, and nothing watched the writes.

## Fix

`raft/hung_disk.rs`: once one write to the log has taken 3 s, the replica is unhealthy, and a leader hands over to a voter
that has written more, or everything. If the state's files hang first, no change reaches the log, so a state that stays
busy makes the log try an empty commit. Slow applying alone never counts, or a heavy entry would depose each leader in turn.

A read that hung, as on a bad sector, did the same while the log could still be written. Each read of the catalogue or an index is now timed
too (`durable/src/reads.rs`), and the lead goes to a voter that says that it is healthy.

## Test

`a_leader_whose_disk_hangs_gives_way_and_says_so`, in `tests/cluster/registry_disks.rs`, freezes a real ext4.
`a_leader_whose_catalogue_cannot_be_read_gives_way_and_says_so` holds reads up with strace.

## Cost

At most two more syncs a second while the state is busy.

Found by: the audit of 0.3.0.
