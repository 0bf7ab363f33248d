# A former set of voters forked the registry

## How it showed

One old disk of three, or two old or empty disks of five, lost an acknowledged publish and a revocation on every
replica. All said `ok`.

## Cause

Where no majority remembered, the start-up rule was content once all voters had answered, "because only a minority may have
lost data". That holds for today's voters. The voters of an old disk may be a former set, and the minority may be most
of those. They elected a leader, whose higher term let it overwrite the others.

## Fix

Where no majority remembers, a replica hears from every unexpelled replica that its seeds, its member table or the
longest log names (`restarts.rs::Answers::cover`). At first one learner could be silent,
[which lost data too](silent-fourth-replica-loses-a-revocation.md).

Old seeds can defeat any wait, so `raft/forks.rs` is a second line. A replica exits when a current leader's log
contradicts an entry that it has applied. Both histories then stay on disk.

## Test

`restarts/voters_model.rs` tries every set of old disks and of answers after seven histories. It finds a loss under the old
rule in all six in which the voters grow, and none under the new. `tests/registry/old_voters.rs` has the steps on real replicas.

## Cost

After a power cut, a replica that is drained and off, or added and never installed, blocks the start until it
answers or the operator expels it.

## What failed, and what is left

"Wait while two or more are silent" is too weak. Three voters can seat two learners in one change, with the votes of two
voters and one newcomer. If those two voters go back, the newcomer is the only silent replica and the only one that knows.

The second line at first missed a fork in its own test. Both histories began at the same term and elect in the same order, so
different entries can have the same ids. A start that no majority vouches for now skips a random number of terms.

Two old disks of five with old seeds still started alone, and the model shows that no wait can prevent it. So replicas now
[keep notes outside their data folders](old-seeds-mislead-a-replica.md). The second line knows only what was applied and saved, which after
a crash reaches at least to the last change of replicas.

Found by: the audit of 0.3.0.
