# The registry's log on the origins

## The problem

After a restore, `registry redo` guessed the lost history from the difference between two states. It grew from 976 lines to 2,988 in one
release, and 17 of the 39 known losses and wrong results were its own. Yet a change was acknowledged only once witnessing origins had its tables
and catalogue. They lacked just the facts, the rest of the ledger, and whatever a compaction had dropped.

So origins now keep the log itself. A recovery can then apply the same entries by the same rules, and has nothing to guess.

## The rule

1. An origin holds a change only once its copy has it, unless it has first deleted the file that marks that copy as *whole*.
2. A copy gets the mark on reaching a state that its witness held while it counted, and while it waited for the copy. Otherwise an origin that has lost its
   disk could come back with a short copy, and pass for one that has forgotten nothing.
3. Some whole copies are enough if the other witnesses could not have acknowledged a change without their origins. That must hold under the furthest
   copy's seating, and under the latest that any of those origins knows. It comes to all of three origins, or three of four.

`witness/src/rule/copies_model.rs` explores every order of two changes, copies, lost and full disks, and one change of witnesses. In each state it loses
every replica, and tries every set of origins.

| Origins beside three seats | Disks that fill | States |
|---|--:|--:|
| Three | 3 | 1,229,798 |
| Four | 1 | 7,410,548 |
| Three, and one joins | 0 | 6,005,696 |
| Four, and one leaves | 0 | 6,357,200 |
| Three, and one is replaced | 0 | 17,802,928 |

That takes ten minutes, with `RIDGELINE_WHOLE_MODEL=1`. Each test run has one full disk among three origins, and elsewhere marks a new copy in the step that begins it.

Nine weaker rules each lose an acknowledged change: no wait, a mark for any checkpoint, a debt that is noted before the witness counts or before it waits again,
a mark that stays on a full disk, an empty origin as an answer, a majority of origins, and ignoring the later seating or its former panels.

The model takes one fact from the older one: a witness that counts again holds every acknowledged change. It does not cover an origin whose disk
is put back from an image. [Another model](#when-delivery-resumes) does.

## Full disks

The first version had no exception to rule 1. Origins that were upgraded with full disks could not store a first checkpoint, and so stopped every change, even the purge that would
have made room. Disks of one group fill together, so this is no minority's fault.

Now an origin that meets a full disk while its copy is behind deletes the mark, and stops waiting. Deleting needs no room, which is why the file marks a whole copy and not a broken one. Any
other error of the disk still stops that witness. If a witness is then ahead of every copy, delivery waits for the operator.

| Option | Why not |
|---|---|
| No wait until an origin has its first copy | An emptied origin could then be a change's only holder for minutes, with room to spare |
| Excuse only purges | A rollback of a channel matters as much, and 0.5 promises it on a full disk |
| Delete the copy to make room | It may be the furthest that there is |
| Reserve room for a checkpoint | The disk may be full before the upgrade |
| No mark: compare each copy with its witness's state at the recovery | A witness is often one unacknowledged entry ahead, and after a reboot it cannot vouch for its state |

## When delivery resumes

At first, enough whole copies overruled what their origins had merely heard, and no core was asked. That was weaker than the redo: with three origins, a change's only holder could be
rolled back and the verdict was still `whole`. And where no origin must hold a change, delivery resumed without a revocation that a core had, as it had in 0.5.

One rule ends both. Delivery resumes unasked only if nobody has heard of more than was recovered. Cores are asked too, unless the copies are enough with any one left out. If they are
not enough at all, silence counts as having heard. The new leader goes on calling the silent cores, and each ends the wait for itself if it knows of nothing lost.
Without that, a small overlay that was stopped whole needed the operator after every restore. A core saves how far it has heard only every 5 s, which the model does not
show. One that was killed vouched for an era that had lost a retire, so now only one that stopped cleanly, or has heard since, can vouch.

Hearsay includes changes that were never acknowledged, so the rule could hold back delivery after any crash under load. Three things keep that rare. The leader tells the witnesses of a state only
once its signed entries have left for half of the copies, which costs no round trip. An origin reads a dead leader's link to its end. And a recovery that finds a node ahead asks again after 2 s.

`witness/src/rule/hearsay_model.rs` explores two changes, with any origins silent, the core silent, and one origin showing less than it had. Five weaker rules fail there: copies that overrule,
asking only origins, silence as a no, no copy to spare, and telling the witnesses first.

| Option | Why not |
|---|---|
| Count only hearsay that is known to be acknowledged | No false alarm. But witnesses learn that a round later, keep it only in memory, and only for the catalogue |
| Always wait with under four origins | Every recovery of the usual three would need the operator, though nothing was lost |
| Acknowledge only with two origins | Changes would stop with two of three down, which the promise on witnesses forbids |
| Always ask the cores | One stolen core of hundreds could hold back each recovery of a large overlay, whose copies need no help |

One case is left that no rule can see: the only holder of three hides a change of which no other origin and no running core has heard.

## How the entries travel

The ledger has a running hash of the log. Seats sign it in the call that endorses a state, so there is no further call. The leader has one link to each
origin. It sends entries as it applies them, which is a round trip before the witnesses are asked, and then the signatures. The origin writes both in one
frame and syncs, while it fetches the catalogue's page.

| Option | Why not |
|---|---|
| No signature: replay, and compare the result with an endorsed bulletin | A bulletin covers the tables and the catalogue. A stolen origin could leave out the end of an expiry, and content would be retired |
| The hash in the bulletin | Every launcher decodes and checks that |
| Each seat signs on a stream of its own | Nothing in the endorsement would change. But an origin would have to reach most replicas, where it now needs the leader alone |
| The origin fetches entries when it hears of a state | A round trip more for a change that has no page. It must also find a replica that has the signatures |
| The origin's witness holds no *state* before its copy has it | Leases and revocations would then depend on the copy. Only the acknowledgement needs to |
| Entries are written before they are signed | A new leader's would have to replace a thief's. With signed entries only, the file is never cut |
| The operator turns the wait on | One more step of an upgrade that can be forgotten. An origin of 0.5 is simply asked the old question |

Every replica keeps its links open, so a new leader's first change waits for one more question and no handshake. A routine checkpoint has a link of its
own, and carries only what the origin's last one lacks. Only witnessing origins get a copy, unless there are none, so the leader feeds at most four
however many origins the overlay has.

That adds one signature at each seat, three checks and one sync at each origin, and no round trip. With every node 150 ms from every other, `lab replays changes` gave these medians
in three runs of ten changes each, on a busy host:

| Change | 0.5.0 | With the copies |
|---|--:|--:|
| A small publish | 1,792-1,917 ms | 1,794-1,926 ms |
| A move | 986-1,008 ms | 963-1,013 ms |
| A revocation | 707 ms | 705-707 ms |

On loopback, in three pairs of runs of 40 changes each on the benchmark machine, the medians differed from 0.5.0's by -1.7 to +5.5 ms for a publish, -0.3 to +5.6 for a move and
-0.6 to +3.3 for a revocation. The largest are from one pair whose host was busy. The other two had 17-20, 11-13 and 12-13 ms.

With 2 million names and every replica's disk lost (`lab replays recovery --names 2000000`, one run on 11 cores), a player's longest wait was 0.58 s, since the origins give leases meanwhile,
and the edge fetched 269 bytes of the catalogue. `registry recover` took 6.8 s, and the first change was acknowledged 9.2 s after the replicas' start.

## The recovery

`restore` and `recover` differ only in the state that they have at hand. Both ask every origin that any state, seed or answer names. If a copy reaches further, they
fetch it whole, check it against the seats' signatures, and apply its entries in a folder of their own. That takes the replica's place only once the era is signed.

A surviving disk wins only if its log has the copy's hash at the copy's last entry. Comparing terms would not do, since a disk's last entries may never have been committed.

| Option | Why not |
|---|---|
| Add only the tail to the backup or the disk | It saves one transfer of the catalogue. But the state at hand would change before the root key has answered, and a log that has diverged needs the whole copy anyway |
| Go on when an origin is silent, and let it object later | The new era's first checkpoint replaces its copy, which may be the only one |
| Keep the redo for rewinds | A rewind is meant to lose those changes. The command lists what would be served again, from any origin's word, and no rule acts on that |

Four seeds of 25 recoveries each lost nothing, and brought nothing back. Every replica's disk went at a random moment, under four writers of publishes, moves, retires, purges and rollouts in two groups,
beside a theft with its revocation and `key undo`. A third had the root key offline, and four in five had a killed leader, or a killed, emptied or frozen origin.

These got past the model and the first tests:

- A disk whose recovery had never been started was of a later era, and so outranked copies with later changes. Such a state is now refused, unless its era began from all that the copies have.
- An origin that went back to 0.5 for a while kept its mark.
- Enough whole copies overruled an origin that had no room for its own, and had witnessed more.
- While the mark replaced the wait for the witness's era, a second founding could put its checkpoint in a copy's place.

Origins do not need the verdict: they judge [by their own uploads](what-a-purge-outlasts.md).

The rules that the redo logged stay, since stored logs are replayed: an order in another's name, barred names, and the wait as a list of origins.

## Relays in a new era

A relay emptied its catalogue whenever the era changed. With 2 million names that stopped delivery for 48-54 s. The era's seating already names the catalogue that it
began from. A relay that has those entries now keeps them, and drops only later ones. One that has fewer fetches a page first, since a page fits only the
catalogue that it continues. After a recovery with 2,000 names, each node fetched under 10 kB, where it had fetched them all.

A relay that drops entries still empties its memory cache, and keeps its disk cache. One whose compaction is later than the era's beginning starts again,
since its gaps may hide entries that count again.
