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

A replica's disk still grows by 2 MB a nightly, and its memory by 0.2 MB, which [the allocator keeps](bugs/replica-memory-grows.md). A new one copies and indexes all of it. A catalogue whose live entries lie in
over 262,144 islands is compacted no further, as when one publisher's lasting replays alternate with another's
live video for days. Figures are in [the manual](../docs/performance/scale.md#history).
