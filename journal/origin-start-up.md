# What an origin may claim after a start, and how it times a hold

## The problem

Two scripts lost every copy of acknowledged data without ever stopping more than one origin. One
replaced each disk as soon as the last origin looked whole, which an emptied one did for up to 100 ms.
The other replaced two disks between the receipts and the commit. Both come from one fact: after a
start, an origin cannot tell an old or empty disk from its own.

## Voiding receipts

| Option | Why not, or why |
|---|---|
| An id for each disk | A disk that is rolled back keeps its id. Not built. |
| Stay unhealthy for the 30 s that a receipt lasts | Each restart costs 30 s, and a leader that pauses between checking a receipt and logging it still gets through. Not built. |
| The leader remembers starts in memory | The same race, between its check and the log. Not built. |
| **Each start is an entry in the registry's log, and receipts carry its number** | The log orders the start against the commit. A commit before it is in the catalogue that the origin then fetches, and one after it is refused. |

Health follows from the same order: void, then fetch, then compare. Losing the index loses the pins
that stand behind receipts, so it takes the same steps. So does a restore of the registry, which may
have forgotten some starts.

Staying unhealthy until repair has finished was considered too. An origin whose peers have all lost a
tree would then never be healthy, although it serves everything else, and publishing again is the cure.

## Timing the hold

| Option | Why not, or why |
|---|---|
| A date in the catalogue | One wrong clock deletes a week of retired content at once. Not built. |
| A monotonic timer from each start | Safe, but origins that restart weekly would never end a hold. Not built. |
| **Running time, saved in the index** | Adds up across restarts. Whatever happens to the disk can only set it back, along with the stamps that it is compared to. |

An origin whose time is up only asks the registry. An undo and the end of a hold are then ordered by
the log, like a commit and an abort.

## A wrong guess

The first test for a damaged index spoiled each page before a start, and passed on the faulty build:
redb checks every page when it opens. The panic needs a page that rots afterwards and is not cached.
That also means that a flipped bit could be read as data, so each row now has a checksum of its own.

## Damaged copies are listed too

Reading the index on several threads first collected the extents of good copies only, since only those count towards a quota. But the row of a damaged copy
still lists its bytes. The start freed them, and replacing the copy then took a user from bytes that had none. The checker found it, as an overflow in a
debug build after rot and a restart. A release build wraps around in silence, so runs of the checker on one had passed.
