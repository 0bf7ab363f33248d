# Counting what edges serve

> Overtaken in part: a launcher now [says when it has downloaded a release](data-port-level-2.md).

## The problem

Nobody could say how many players had a patch, or bill a publisher. The figures must outlive an edge that
is killed, reach a studio that can read no admin endpoint, and cost a send next to nothing. Only the chosen
option was built: the others fail one of those needs, whatever their speed.

| Where the sums live | Verdict |
|---|---|
| In each edge's metrics or on its disk | They go with the edge, and `usage` must reach 600 nodes |
| In Raft's log | Tens of entries a second for ever, in the log that revocations wait behind |
| **On every replica, outside the log** | A core sends each replica the same reports. `usage` takes the largest answer, so one lost disk loses nothing. Sums are not copied between replicas, so replacing all of them in turn does |

A send adds to a counter of its connection. Workers pass the counts on, and another
thread finds each file's release, since that may read the disk.

## Downloads

This now holds only for plain HTTP and older launchers. Others [report their downloads](data-port-level-2.md).

Bytes over a release's size says little, since an update may fetch a thousandth of it. But every install
fetches the manifest or exactly one delta, so bytes over the length of those is the number of players.
This at first counted two for each `get` of a release, which showed that `get` fetched the manifest twice.
It now passes the first copy on.

## What it gets wrong

Bytes were first counted when handed to the kernel, and taken back at the close. A killed edge never gets there, so
now only acknowledged bytes count, once a second. Twenty curls of 60 MB, one run each:

| Players | `usage` against their own count |
|---|--:|
| Leave in mid-transfer, on a line of 400 Mbit/s | +0.001% |
| Lose their edge there | 0.8 s of traffic short |
| Read at 3 MB/s from loopback, and leave | +5 to 7% |

The last row is what the player's kernel took and its program never read. The window that it offers does not say how
much that is, since its buffer grows unseen.

## Running totals, considered and not built

Reports could be running totals, keyed by core, start and minute, and merged by taking the larger. Repeats would then need no numbers. On paper it is no simpler:

- Rows would be kept for each core, so a minute would take up to a hundred times the room.
- Merging minutes into hours adds up different cores' rows, after which a late repeat can no longer be recognised. That needs a cursor again.
- A replica with a new disk still needs a copy, since cores keep only minutes.
- Replicas are upgraded before cores, so they would have to take numbered reports as well for a release.

Only the reports without numbers, which 0.3.0 sent, were deleted. An edge also no longer repeats a report that timed out, since a frozen core reads it later.

## Backups

At first the sums were in no backup, so a restore lost them. That was thought to need a new query, and does not: the command saves whatever
the leader sends. The leader now sends the pages of a copy after the image (`state/served/backup.rs`). They include how far each core's reports were counted,
so a running core adds what it still has from after the backup, and nothing twice. `a_restore_brings_back_usage_and_counts_nothing_twice` shows both.

| Rejected | Why |
|---|---|
| A new version of the image | 0.3.1 could not restore a backup from the middle of an upgrade. It ignores what follows the image. The price is that a file which is cut just there looks like an old backup, so a restore says when it finds no figures |
| The fullest replica's sums, as `usage` shows | Any stolen or slow replica could then hold up every backup, or make it endless |
| Failing the backup if the sums cannot be read | Opening them takes a write, so a leader with a full disk could back up nothing |
