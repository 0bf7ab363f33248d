# Parts are a filter on one manifest

Three systems, eight languages and HD textures made 48 releases of each patch.

## Where the list goes

| Option | A launcher of 0.3.1 | Otherwise |
|---|---|---|
| A release for each part, and a list of them | Works, with 12 folders | No single commit, so parts fall out of step |
| A file beside the manifest | Installs every system and language | One more ask in each update, and an edge that denies the file makes a player fetch everything |
| **In the manifest, as format 3** | Refuses, and changes nothing | It is signed, patched and encrypted with the rest |

Only a release that has parts uses format 3.

## What an install does

`Manifest::select` gives a smaller manifest, and the update runs on that unchanged. Dropping a part is then the same as a release that dropped its files, with the same care for the player's changes. A delta
keeps short files of different parts in different patches, so that a player needs no source from a part that they lack. Files that are shipped once are in no patch: one changed settings file made a test's update fetch 200 kB more.

- **The record holds choices, not only the result.** Otherwise a new default part could not be told from one that the player had refused.
- **With no record of parts, the disk is asked.** Up to 32 files of each part are looked for. Going by defaults would delete a French player's voices on the day that the game is first divided.
- **A file in two parts comes with either.** "French and HD" cannot be said, and needs a part of its own. Shared files are the commoner case.
- **A file that is shipped once loses its row** in the record, so it stays the player's even when a later release drops it.
- **`--complete` stays on the installed release.** Following the channel could replace files under the running game.

## A forgotten `--parts`

Such a release gives every player all parts. At first `publish` noticed only if it had read the channel's manifest for a delta, and `channel set` and `rollout start` never did.

| Option | Why not |
|---|---|
| Always read the manifest | It takes an edge and the old secret, and neither may be needed to replace a bad release |
| A field in the publish's statement | A new encoding in the registry's log |
| **A mark, `.ridgeline/parts`, that commands look up in the registry** | Chosen. No node or launcher changes. It shows that a secret release has parts |

The mark holds the release's digest, since a publish with parts may die and be run again without. A move to where the channel has been is let through, so no rollback is held up.
A release that was divided before there were marks counts as whole until it is published again, which adds its mark.

## Cost

On loopback in the test profile, with files of 8 kB in ten equal shares, of which the player has two. Installs and publishes ran once on a busy machine, and the rest are medians of three.

| | 100 files | 30,000 files |
|---|---|---|
| Publish, whole and divided | 0.17 s, 0.23 s | 10.1 s, 7.9 s |
| Install, whole and two shares | 0.12 s, 0.08 s | 2.4 s, 0.45 s |
| Downloaded for the two | 174 kB for 160 | 49.5 MB for 48 |
| Changing one part for another | 101 kB for 80 | 24.07 MB for 24 |
| An update with nothing to do, whole and divided | 41 ms, 91 ms | 98 ms, 127 ms |

The last is slower because a divided release does not take the short cut that reads only the record.

## Giving way to the game

Priorities among asks cannot pass bytes that are already queued on the player's line, and the game may be another process. So readers in the background share a window of one round trip and 20 ms.

A C program opened a file and read 64 KiB of it again and again, while the same client added SuperTuxKart's 67 MB of music. The line had 100 Mbit/s, a queue of 200 ms and no added delay. It was a busy
Zen 5 in the test profile, with three runs of each.

| Beside | Median read | Slowest read | The part took |
|---|---|---|---|
| Nothing | 2-3 ms | 3-6 ms | |
| An ordinary update | 151-363 ms | 587-1,055 ms | 5.9 s |
| `--complete` | 76-77 ms | 85-88 ms | 6.1-6.2 s |

A read in C takes three round trips, since it opens the name each time. The cost in rate on a long line has not been measured.
