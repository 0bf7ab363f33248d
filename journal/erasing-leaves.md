# Erasing one file from a shared tree

What an origin keeps after a restore is now decided by [its open uploads](what-a-purge-outlasts.md).

**The problem.** Origins deleted whole trees, and small files share one. So `retire --now` left a leaked file on every origin
for as long as any neighbour lived. It also left copies that the catalogue does not lead to: a file that a later publish had packed
once more, and one in an unfinished upload. Where a file system has no holes it left everything, and still said "deleted".

## Why the first attempt lost data

[experiments/trimmed-trees](../experiments/trimmed-trees) had [eight faults](bugs/retire-now-claimed-shared-bytes-deleted.md), with three causes.

| Cause | What it did | Now |
|---|---|---|
| A copy was whole or damaged, and a trimmed one passed for whole | Repair put a trimmed copy in the place of a damaged one that had the last bytes of a live file. One revived file kept its neighbours from an undo or a new key | A copy has *gaps*, and every question names leaves: is it missing, may it be sealed, does a majority have it. A copy replaces a good one only if its gaps are fewer, and piecing asks the own copy first |
| The index knew only which leaves had *ended* | After a restore an old end erased a file that had been published again | The index knows which leaves are live and held. An end erases leaves only if it was made in the present era, and a new era forgets the ends that are still to be carried out |
| Old origins could not read it | Their copies could not be made again | Erasing waits until each peer has been seen at level 3, and an upgraded index bars the old program |

## Options

| Option | Gains | Costs | Chosen |
|---|---|---|---|
| Write a new record that borrows the other bytes, as the experiment did | The record says what it lacks | A third record format, and free space in order to erase | No |
| Keep the record, free the bytes, and note the gaps in the index | No new record format. Freeing is the code that shared bytes use already, so a byte that another tree has stays | With the index lost, a gap looks like rot | Yes |
| Find which leaves are in use by reading the whole catalogue again | No code of its own for the upgrade | Every hold starts again, and each origin fetches the whole catalogue | No |
| Read the entry of each live and held name once | Holds and pins survive | What was purged under 0.3.1 is erased only by a rerun of the command | Yes |
| Erase by digest whenever a name ends | Works on an origin that was down | The end of last week's nightly would abort tonight's upload of the same files | No |
| Erase by digest when the operator asks | Also reaches what a restore has spared, since the order is fresh | An origin that was down needs a rerun, which the command asks for | Yes |

The old note took "holes look like rot" for a reason against erasing in place. It is a reason to make salvage better: it now keeps the
good leaves of a tree of several files. A gap that a name needs is then repaired like any other loss.

## What failed on the way

- The simulation found that repair can bring a second copy back. An origin that lacked the tree said that nothing was left, and then
  copied it from a peer that had yet to erase. One that is fetching such a tree no longer says so. It can still begin just after its answer,
  from a peer that answers later, so all origins must say so in two rounds in a row.
- An end from before a restore erased nothing, but nothing recorded that it was in doubt. So the file went with its tree when the last neighbour
  was purged, or with a purge of the same bytes under another name, though a later backup listed it. The index now keeps such leaves as *doubted*.
- Salvage said that it was done before it had freed what a crash left unerased, so a purge could be answered too soon.
- A freed leaf of zeros passes its check, since a hole reads as zeros. Salvage in a running origin could then not retain the record,
  and would have dropped the neighbours. It asks for each leaf by itself.
- A restore brings back holds that had ended. With gaps, such a tree would have counted as missing for good, although its live
  files are all there. So the index tells held leaves from live ones.

## What it costs

- A row of the index grows by about 20 bytes, and an origin keeps the roots of the trees with unbound leaves in memory.
- `retire --now` waits about 3 s for the erasure, and reads the header of each of the publisher's unfinished trees on each round.
- Repair copies a tree with gaps by piecing: one at a time on each of its three links, with new connections for each.
- Without holes, each start reads the freed ranges to see that they are zeros.

## Tests

`lab sim --origins` races the erasure against publishing the file again, under crashes and lost indexes. It catches the planted bugs
`erase-a-neighbour` and `erase-without-abort`. The store has a property test of erasures, restarts and lost indexes, and
`tests/cluster/publishing/erasing.rs` has a test for each of the experiment's faults that concerns repair, restores or old origins.
