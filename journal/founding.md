# A registry is founded once

Partly overtaken by [seats](seats.md): the root key now begins each era, and origins tell a replica of those that it has forgotten.

Overtaken for a lone replica's old disk by [bugs/lone-old-disk-acknowledges-writes.md](bugs/lone-old-disk-acknowledges-writes.md).

## The problem

Grow an overlay from one replica to three, leave the first one's seeds as they were, and wipe its disk.
It asked everyone in its seeds, which was nobody, found no state and founded a registry. Both had era 0.
After `overlay sync` the empty one could win an election, and origins then deleted acknowledged trees.

There are two faults: an empty disk looks like a first start, and two foundings look alike.

## Who may found

| Option | Why not, or why |
|---|---|
| Always an operator's command, as CockroachDB and TigerBeetle have | Safest, but every script that creates an overlay and starts it would hang. |
| Ask the origins and cores whether they remember a registry | They may be down, and at a first start they admit nobody. Waiting for all makes the start depend on every host. |
| A note in the data folder | It goes with the disk. |
| A permit beside the seeds, deleted on use | Chosen. It is outside the data folder, and its absence is the safe state. |

The permit must be deletable, and the systemd unit makes `/etc` read-only. Founding anyway would leave
the permit for the next wipe, so there the operator runs `registry found` once. Copying the operator's
folder to the host again brings the permit back, but with current seeds, whose replicas have state.

A replica with no state now learns of the others when they call it, so old seeds no longer strand it.
A disk from when the replica was alone is the same fault without a founding. So a replica that has no seal
and knows of no other listens for 2.3 s before it carries on alone.

No wait can be long enough. Its disk, its seeds and the silence are the same as after a lone replica's reboot, so
it could be sure only by asking someone else. Origins and cores may have been away since before the registry grew.
An operator's word at every reboot would stop each trial in a container. So it starts, and stays open to callers:
a replica that it has never heard of, but that has state of its era, proves that its disk is old. It then sets
its state aside. What it acknowledged meanwhile is lost.

## The identity

The plan was a second signed record beside each bulletin, since launchers of 0.2 refuse new fields. But a
core of 0.2 would drop that record, so a new edge could not insist on it until every core was upgraded.

| Option | Why not, or why |
|---|---|
| A separate record | As above, and a second signature to check in every round |
| The last step of the nonce's path | Passes through old nodes, but under an old replica a lying core chooses that step, and could give an edge a false identity for good |
| The era | Chosen. It is already signed, stored by every node, and sent with every Raft call. |

Foundings draw an era below 2^40, and restores take one above, as the dates that they used always were.
Only an era above 2^40 replaces another.

Existing registries keep era 0, which no founding draws now. Moving them to a random one would make every
old relay fetch its catalogue again at the same moment. That leaves one way to forge their identity: to run
0.2 on a wiped replica. Two further rules cover it. Replicas refuse a link of an older level once the group is
upgraded, and followers refuse a bulletin whose sequence or catalogue is behind one that they have seen. The
second also catches a lone replica's old disk, and once that has overtaken what it lost, its table
still has fewer replicas. A follower that knew only the lone one takes any bulletin with more, however far behind. Our first
fix lacked that, and such a follower refused the true registry for good.

## A mistake

The founder first entered itself with the record in its credential, where 0.2 took the one in its seeds.
They differ behind the checker's gates, so the others went around every cut. Only the test that expects a
planted bug to lose a revocation noticed.
