# Where a publish's time goes

Once [each byte was sent once](sending-once.md), four misses were left. 0 A.D.'s patch took 137 s against HDiffPatch's 54. A 1% patch to a pack of 4 GB took 12 to 17 processor seconds against
a goal of 4. Widelands sent 1.6 times its patch. And origins spent three times as much on Blender's patch as before.

## Before and after

Seconds from the start, in single runs of `benches/uploads.sh`, before and then after. The first three pairs ran in turn on one machine, with four CPUs for the studio and four for all nodes.
0 A.D. had eight and twenty, and its first figures are from another machine. The limit is the line's time or the studio's processor time over its CPUs, whichever is more.

| | Blender, 100 Mbit/s | Widelands, 100 Mbit/s | The pack, 1 Gbit/s | 0 A.D., 1 Gbit/s |
|---|--:|--:|--:|--:|
| Scanned at | 0.5; 0.4 | 1.4; 1.2 | 1.3; 1.4 | 0.8 after |
| Blocks made at | 3.4; 3.1 | 4.4; 3.8 | 2.4; 2.6 | 20 after |
| Base downloaded at | 5.6; 5.3 | 6.7; 5.9 | 2.8; 3.0 | 30; 31 |
| Compared at | 12.6; 12.2 | 8.6; 7.8 | 3.5; 3.5 | 83; 74 |
| Uploaded and built at | 21.4; 16.8 | 17.1; 14.4 | 11.5; 9.2 | 132; 97 |
| Done at | 22.0; 17.2 | 22.1; 18.0 | 12.3; 9.9 | 137; 99 |
| The limit, after | 9.7 | 7.3 | 3.4 | 65 |
| The studio's processor seconds | 40; 39 | 24; 22 | 14; 13 | 590; 519 |
| The origins' | 32; 15 | 28; 18 | 30; 20 | 536; 302 |
| Sent, in a player's downloads | 1.34; 1.16 | 1.65; 1.16 | 1.07; 1.04 | 1.13; 1.08 |

The changes were timed together, but each moves its own rows.

## What changed

- **Names.** By calculation, two thirds of a name's 1.5 kB went to the registry, which hears it about eleven times and gets its whole binding once. Links now squeeze any long message, which also covers the replies.
  That left 85 bytes for the registry. A tree of many names is now fetched from a peer, so its list crosses the line once. In all a name costs about 400 bytes.
- **One origin in a region follows a recipe,** and its neighbours fetch the tree. Across regions each still makes its own, since Blender's trees are twenty times its patch. So origins that are each in a region of their own gain nothing.
- **Origins were idle at the end of each step,** which was a gigabyte of trees, and fetches that waited behind a recipe kept further recipes from being sent. A step is now a gigabyte of what is sent.
- **A patch's source is as long as the samples warrant.** A third of 0 A.D.'s diff went on indexing 24 MB of source for a target that shared little, and on a second trial without it.
  On 600 MB of its archive that fell to a seventh, and the patch from 245.0 to 242.6 MB. The budget spent much of the gain on slow methods. The patches of Blender, Widelands and all of 0 A.D. kept their size.
- **The download never overlapped with the blocks.** The table shows it: it ends one line's time after they do. It sorts its chunks on the common pool of threads, which the blocks kept until the last was made.
  They now have their own. This came after the table. In one run on a busy machine, Blender's base then came in 3.2 s from the start of the blocks, where the line needs 2.8.
- **`--previous-folder`** reads the base from a folder. Keeping a copy of each build would double a build machine's disk, and the folder that was last published from is usually the one that has just been overwritten.

## A far publish that never ended

4,500 files took over 100 s with regions 184 to 400 ms apart. **A wrong guess:** that it waited for bytes on a lossy line. That overlay abandons uploads after 10 s, and the claim and two
commits take 16. So an origin aborted the upload each time, and after eight the command failed. An upload now counts as abandoned only once it has been silent for that long, and the publish takes 37 s.
Nearly all of that is some 30 requests to the registry, at two round trips each.

## What stands in the way

- **0 A.D.** The studio's 519 processor seconds are 65 s on eight CPUs, so no overlap can reach 54. HDiffPatch makes one patch. A publish also makes every changed block for new installs, which takes 19 s, and on 600 MB of the archive two fifths of the
  diff was zstd's level 18. Without the slow methods the patch would be an estimated 4% longer, for each player. No cheaper setting gains more for its time, on 48 MB of the archive:

  | zstd | MB | ns a byte, on a busy machine |
  |---|--:|--:|
  | The quick patch | 21.54 | 27 |
  | Level 18 with a tree of 64 KB and an eighth of the search | 20.98 | 123 |
  | With a tree of 256 KB, a quarter of the search and matches from 4 | 20.70 | 149 |
  | With a sixteenth of the search | 20.30 | 260 |
  | Level 18 | 19.75 | 411 |

  The upload cannot begin before the diff ends, since each leaf commits to the whole delta's digest. It takes 22 s, of which the line needs 8.
- **The pack.** On a pack of 700 MB, hashing was 27% of the time, copying from the kernel 11%, page faults about 15%, and finding that each touched block does not shrink 13%.
  Each byte is hashed for its segment, for its chunk, and again before the commit. The test of a block must decide as it did under 0.5.0. So 4 processor seconds need other formats.

## Beside 0.5.0, and through kills

Six builds of 4,500 files and a program of 24 MB went through real nodes of 0.5.0, which were upgraded in between. Each was installed and compared, and a purge after each left nothing.
A patch of 28 kB cost 117 MB with three old origins, 78 with two and 39 with one, as each old one is sent everything.

In 16 more publishes, the publisher, an origin, an origin's disk or every replica went at a random moment of the commit. Each release was then whole or absent, and only a killed publisher needed a rerun.
