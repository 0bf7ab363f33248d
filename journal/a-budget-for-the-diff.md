# A budget for the diff

## The problem

Each target of up to 8 MB got zstd's level 9 as a trial, then bsdiff, and often zstd's level 18. For 0 A.D. 26 to 27 that came to an estimated 4,000 processor seconds, to save a tenth.
For programs the slow methods save a third to a half, so they cannot simply go.

## What each method gives

Patches in MB, and processor seconds for the method alone. These are single runs on a busy 32-CPU virtual machine, so only the sizes are exact.
"0 A.D." is 600 MB from the middle of each version's `public.zip`. The builds are Debian 12's and 13's packages, and PyPI's Windows wheels.

| Pair | zstd 9 | Steps by hashes | zstd 18 | Before: bsdiff and the rest |
|---|--:|--:|--:|--:|
| 0 A.D. | 212.4; 39 | 191.7; 313 | 188.8; 970 | 190.2; 575 |
| Firefox 153.5 to 153.9 | 35.11; 12 | 15.68; 48 | 22.93; 390 | 15.68; 165 |
| PySide6 6.8.2 to 6.8.3 | 22.23; 7 | 14.89; 37 | 18.83; 125 | 14.99; 85 |
| Panda3D 1.10.15 to 1.10.16 | 9.22; 4 | 4.74; 17 | 7.33; 80 | 4.70; 41 |
| OpenTTD 13.0 to 14.1 | 4.97; 2 | 4.72; 12 | 4.41; 23 | 4.51; 22 |
| Freeciv 3.0.6 to 3.1.4 | 4.08; 1 | 3.77; 4 | 3.70; 20 | 3.68; 18 |

Sorting suffixes bought nothing. A table of 8-byte keys at every second place finds steps that are as good, and most of their time now goes on compressing the new bytes.
So the library went. Keys at every fourth place and half the depth saved a tenth of the time, and made programs' patches up to 3% longer.

## Where to spend

Every target gets the trial. The slow methods are then run on one run of chunks in 48, with a source of its own, and each becomes an offer of so many bytes for so much time.
Offers are taken by their rate. Time is estimated from lengths, since a rerun must make the same delta.

| Rule | 0 A.D. | Firefox | PySide6 | Panda3D | OpenTTD | Freeciv |
|---|--:|--:|--:|--:|--:|--:|
| Scale the trial by the probe's ratio, and forgo 5% | +10.6% | +17.3% | +9.0% | +10.2% | +6.3% | +7.7% |
| Also scale the probe by length, take the better, and forgo 4% | +7.9% | +4.3% | +5.9% | +8.1% | +6.3% | +3.5% |
| **That at 3%, after an allowance of about 40 s** | +5.8% | +4.3% | -0.9% | +0.9% | 0.0% | +1.0% |
| Its processor seconds, with the pairing | 188 | 59 | 60 | 22 | 20 | 20 |

**A wrong guess:** that a probe's ratio holds for its target. Level 9 loses most matches in a source of 24 MB and none in the probe's, so probes understated the gain for programs.

Three pairs were not tuned to. These are whole dry runs of `publish`, with the blocks. Both programs were built in the test profile.

| Pair | Update before, MB | Now | Processor seconds before | Now |
|---|--:|--:|--:|--:|
| Blender 4.5.14 to 4.5.15 | 7.48 | 7.55 | 73 | 41 |
| Wesnoth's data, 1.16 to 1.18 | 68.27 | 68.30 | 70 | 60 |
| SciPy 1.14.0 to 1.14.1 | 1.20 | 1.20 | 25 | 23 |

## What is left

0 A.D. gains about 9% from nearly every target, so half of them must be made again to stay within a tenth. That is a third of the former time, and still about twice what
HDiffPatch takes for all of it. Compressing new bytes with LZMA2 at 1 MB/s is the cost. Only a quicker coder of that strength, or a later second delta, would end it.

## A better quick patch

Half of what level 18 gains on 0 A.D. comes from taking matches of three and four bytes, and not from its search. These are 25 MB of `public.zip`, on a busy machine:

| zstd | MB | ns a byte |
|---|--:|--:|
| Level 9, whose shortest match is 5 | 10.55 | 17-22 |
| Level 12 | 10.50 | 30 |
| **Level 9's method with matches from 4, and half the search** | 10.20-10.22 | 13-21 |
| Optimal parsing with matches from 3, and the least search | 10.12 | 95 |
| Level 18 | 9.72 | 293 |

So the quick patch changed, and the budget forgoes 4% in place of 3. For another 600 MB of the archive, a whole dry run went from 245.8 MB in 219 processor seconds to 245.0 MB in 157.
Blender's patch stayed at 7.55 MB. Frames would gain the same 3%, but a release must come out as it did under 0.5.0 when it is published again.
