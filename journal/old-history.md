# History that is gone

## The problem

Only relays compacted. A nightly of 18,000 files left 10 MB in the catalogue of every replica and origin, more
in a replica's index, and 15 bytes a name in their memory. The history quota counted all of it, so 3,000 nightlies
passed the default of 20 GB. Positions had 32 bits, which 50 such studios would use up in four years.

## Replicas

Only the last option was built.

| Option | Verdict |
|---|---|
| Compact as relays do, and keep a digest for each name that is gone | About 50 bytes a name, but those digests are a second primary store, which snapshots, backups and every rule must know. Nodes of 0.2, and origins that were away, could then never fetch what they missed |
| One digest for a whole release | Flat, but a file of it could not be published again alone, and the registry reads no manifest |
| **Keep every entry, compressed** | No rule or protocol changes, and the index can still be rebuilt |

Neighbouring entries share all but the digest and the end of the name, so packs of 32 KiB take about 40 bytes a
name for its binding, hold and retire together. Nodes below level 6 are worked out again. The index, which then
was the larger part, stores names by what they do not share. A replica's index in memory went: the one on disk
already had every name.

Packs replace the start of the old files by a hole. Rewriting those would leave no sparse files, but needs a
switch under readers, and the files of 0.2 would no longer open as they are.

Listings had the same wall: `ls`, `key undo` and the check for a forgotten `--secret` went through every name
ever published. Each sheet of the index now says when its last name went, and queries pass over old ones.

## Origins

They compact as relays do. They need a held name's binding for its trees, so every node now keeps that, which
costs relays the bindings of a week of nightlies. An origin drops only what it has indexed. One that has to start
again from a compaction may lack an old abort, so it takes the registry's answer to its own abort for one.

## The quota

A smaller charge for each entry would only move the wall, and would let a thief put five times as much on every
relay. Instead a name's charge is returned when its hold ends. A hold takes a week, so the quota has become a rate.

## Expiry

A rule is for a folder, since a time on each binding needs a new kind of entry, which relays of 0.2 cannot read.
The leader goes by its own running time, not by the dates in the catalogue: a clock that jumped a year would
otherwise retire every replay.

## What is left

A replica's disk still grows by 2 MB a nightly, and its memory by 0.2 MB, which [the allocator keeps](bugs/replica-memory-grows.md). A new one copies and indexes all of it. Figures are in [the manual](earlier-scale-figures.md#history).

## More gaps than fit a reply

A compaction was one reply of at most 262,144 gaps, and past that none was issued. Two retentions reach that in weeks, since each lasting
name is then an island, and every relay then grew for good.

| Option | Why not |
|---|---|
| Sign only the longest gaps | An overtaken binding that stays needs the entry that overtook it, which splits another gap |
| A shorter encoding | It only moves the limit, to about 3 million |
| **Send the gaps in pages** | Chosen. The signature is over their Merkle root and their number, so no signed or stored format changes |

A child asks for further pages only if it believes the signers. **Left:** every node keeps the gaps in memory, with their whole tree, at
about 140 bytes each, and up to three compactions at a time. Ten million islands would take gigabytes. Keeping only the tree's upper levels
would halve that.
