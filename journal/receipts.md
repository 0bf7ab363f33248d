# What a receipt promises

## The problem

Version 0.2.0 gave a receipt for bytes that it already had without reading them, because that made an
unchanged 10 GB build publish in 2.1 s and not 5 ([shared bytes](shared-bytes.md)). The reasoning was
that a rotten copy is one of the minority of faults that a group survives.

That was wrong, since it counts the minority twice. With one origin down and one rotten, a publish was
acknowledged on one good copy, and the name was lost when that origin died. Two tests repeat it: one
with bytes borrowed by a new name, one with the same name published again. Both fail on 0.2.0.

## Options

| Option | Verdict |
|---|---|
| Trust bytes that the scrubber has read lately | Not built. It narrows the window, to a week by default, and leaves the fault |
| Read a sample | Not built. One bad sector in 10 GB is missed almost always |
| Read back only when a bare majority answers | Not built. Three receipts with two rotten copies is rarer, but the origin would need to know of the others |
| **Read back everything that an upload counts on** | One rule: a pin means that the bytes were hashed for this upload |

## What it costs

Each origin reads what a publish shares, from the disk itself, since the page cache would hide rot.
The earlier measurement of this design stands in [shared bytes](shared-bytes.md): about 5 s for 10 GB
from memory, and by calculation 20 s from a disk of 500 MB/s. It was not timed again. `key resign` pays
the same. The origin says that it is still at work meanwhile, so the publisher does not time out.

It also removed code: a tree is put together and hashed whole, with no case for a run that is known.
