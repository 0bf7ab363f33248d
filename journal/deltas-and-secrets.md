# Release format 2: blocks with two encodings, deltas over chunks, and AES-SIV

> Overtaken in part: [preloads](preloads.md) are now kept by content, and `channel set` can add a rollback's delta.

## The problem

On Panda3D's Windows wheels an update took 38.3 MB where bsdiff needs 7.5, and a first install 76.3 MB
where tar and zstd need 47.3. Relinking changes a few bytes in almost every chunk, and 8 KiB frames
cannot see repeats that are further apart. The pack was also one file, so any edit gave it a new digest.
Secret builds had to fit the same format.

## Frame size

`experiments/release-deltas` on Panda3D, in MB. "Update" fetches every frame that has a new chunk.

| Frame | Install | Update | Repair of one chunk |
|---|--:|--:|--:|
| One chunk, level 6 | 67.1 | 29.9 | 0.004 |
| 256 KiB | 56.8 | 29.1 | 0.08 |
| 1 MiB | 52.1 | 30.7 | 0.28 |
| 4 MiB | 47.9 | 31.5 | 1.0 |
| 8 MiB, no x86 filter | 48.7 | 37.8 | 2.0 |
| **8 MiB** | **46.9** | 36.4 | 2.0 |
| 8 MiB, level 16 | 44.6 | 34.6 | 1.9 |
| 16 MiB | 46.5 | 40.6 | 3.9 |

No one size serves both ends: the install goal needs 4 MiB or more, and a repair then costs 250 times
as much. So a block holds both a frame and its chunks one by one, and the player picks for each block.
Mixing beat either alone: the rollback takes 23.5 MB. The price is storage, 309 MB for this 192 MB build
where format 1 took about 266. We did not build the alternative of frames alone with plain files for
small changes: a rollback of compressible data would then have cost more than before.

Level 16 took ten times as long as level 9 for 5%. The x86 filter gives 4% for a third more time.
Leaving repeated chunks out of frames gave 0.6% here and 2.3% on Warzone 2100.

## Patch methods

For Panda3D's changed files, each against its old self, in MB:

| Method | Size |
|---|--:|
| zstd 9 with the old file as prefix | 10.6 |
| zstd 18 | 8.6 |
| qbsdiff as it comes, with bzip2 | 7.4 |
| bidiff, its three streams in zstd 19 | 6.4 |
| **qbsdiff's steps, differences as (gap, byte) pairs, LZMA2** | about 5.6, on files over 100 kB |

With those same streams, zstd 19 gave 6.2. LZMA2 unpacks slowly, so it is used only for streams of up to
a third of the target. qbsdiff and bidiff took the same time, and qbsdiff found the better steps.

Running both methods at full strength on everything was slower than bsdiff. A trial at zstd 9 now
decides what else to run. Level 18 came within about 1% of level 19, and levels 16 and 17 lost 5 to 20%.
The thresholds come from Panda3D and Warzone. We had seen the other four pairs' totals once before
that, and PySide6's time was what made us look.

## Time to publish

We first timed bsdiff with a shell for each file, which doubled its time on Freeciv's 3,200 short files
and hid part of the gap. Against bare bsdiff on four cores (0.44 s for pygame-ce, 2.7 s for Freeciv),
publishing took 1.6 and 3.9 s. On pygame-ce a third of that was zstd 18, whose patches all lost.

| Change | Effect | Kept |
|---|---|---|
| Make blocks while old chunks download and patches are made | Fills the cores that each stage left idle | Yes |
| Turn bsdiff's shortest, poorest takes into new bytes | 0.4 to 0.5% smaller | Yes |
| Skip zstd 18 when the steps are under 92% of the trial, not 85% | Freeciv 0.9% larger | No |
| The same at 90%, and only if the new bytes go through LZMA2 | No pair larger, once the poor takes are gone | Yes |
| Sources of 2 or 1.5 times the target, not 3 | Freeciv 10 to 25% quicker, 0.3 to 0.5% larger | No |
| zstd 18 with a search depth of 8, not 64 | Up to 40% quicker, up to 2% larger | No |
| The unused source as LZMA2's dictionary for the new bytes | pygame-ce 5% smaller, for 0.5 s more and a new format | No |
| liblzma for `lzma-rust2` | Unpacks in a quarter less time: some 4 ms of pygame-ce's update | No |

pygame-ce still needs 2.1 s of processor time where bsdiff needs 1.7, since a quarter of it goes on the
blocks. A matcher that uses hashes, not a suffix array, might close that. We found no well-kept library
for one, and did not write our own.

## Time and memory to apply

An update hashed most bytes five times: twice to survey the old file, then as a patch's source, as its
target, and as the new file. The survey now takes the digest alone, and borrows the chunks from the
manifest. A source is hashed only if its target comes out wrong. Both checks of the output stay.

Memory grew from 103 to 270 MB with ten times the build, and we blamed the lists of chunks. Most of it was
freed buffers: any of six threads could apply a patch, and glibc kept tens of megabytes for each. One
writer for each core, and at most four, brought it to 140 MB. The lists do still grow. Bounding them
would take an index on disk, and a manifest that can be read in parts.

Deleting replaced files on all cores made no difference that we could measure.

## Deltas name chunks, not files

A patch's source and target are lists of chunks. Renames, shifted packs, files of any size, chains and
the fall-back then need no code of their own, and the publisher downloads only the chunks that went
away. Sources are found by sampled rolling hashes, since names say nothing within a pack.

The manifest does not list its deltas. If it did, the same folder would give a different release
depending on where the channel pointed, and an interrupted publish could not simply be run again.

Reverse deltas would make rollbacks cheap, but double the work of every publish for a rare event.

## Secrets

Each chunk, frame and patch is encrypted alone with AES-SIV and no nonce. We did not encrypt each file
under a hashed name, which would show the number of files and their lengths and store everything once
more. Deterministic encryption is what lets origins share bytes, and it lets an install check its
decrypted manifest against the signed digest by encrypting it again.

A short range costs the whole manifest, since a chunk's place is a sum over all before it. An index
would cut that for a large build. It would not reach the plain cost: even one more segment of 16 KiB
nearly doubles a short read. We did not build it.

A preload keeps published bytes and not staged files. That is the only form that a player without the
secret can keep, and it survives the `update` that a launcher runs at each start.

## What went wrong

- A chain of five deltas first downloaded 55.8 MB where it planned 16.1. A chunk that two deltas both
  make was looked for only in the later one's output, which did not exist yet. Every result was still
  right, because of the fall-back, so only comparing the plan with the bytes showed it.
- Any shared sample drew a whole other file into a patch's source. With one of four files edited and one
  deleted, all four came as chunks. Files of other paths now count only if they add much.
- Rolling back an 11-byte insert cost 76 kB against 34 before, for parts of the manifest. An install
  now keeps the previous manifest.
- A rate limit that asked for one segment at a time would have spent a ninth of its bytes on proofs.
