# Taking uploads from many servers

Figures are in [publishing](../docs/performance/publishing.md#replays).

## An upload waits on the disk, not in a slot

An origin gave each upload one of a few slots for as long as its sender took. Now it spools the upload to an unnamed
file, and takes a slot only to check and store it. Half of each allowance may be waiting for senders.

Writing runs straight into packs would save two copies, but would put unchecked bytes there, and recovery and salvage rest
on there being none. A real disk may write a slow upload twice. That is not measured: the benchmarks ran on tmpfs.

Repair picks 1-8 stripes from the rate of its first tree. That is not measured either.

**A wrong turn.** The benchmark's first proxy buffered whole uploads, which flattered old and new code alike: 1,065-1,149
and 1,279-1,288 Mbit/s. It has a window now.

## Few round trips

One query (`Outlook`) carries a publish's checks, and `Channel` replaces fetching the whole table. Origins are dialled
meanwhile. Offer and weigh are pipelined, as are seal and sign. Replicas are dialled in a race, and the challenge is kept.

A commit does not carry its channel's move: that is a second request, and a publisher's moves are serial. Next would be to
drop the leader's confirmation before a change.

A statement that says `is_live` lets the name's expiry delete its channel.

## Neighbours

A publisher must leave a sixteenth of its own bytes free, so the biggest is refused first. Three things were tried against a bulk publisher, beside
which a small publish took 94-303 ms in place of 11:

| Change | Gain |
|---|---|
| Publishers take turns at the backlog | None that could be measured |
| Large commits get a fifth of the leader's time while another publisher is at work, and origins index in shorter steps | None by itself: 129-134 ms against 14-19 (Zen 3, shared host, 3 runs) |
| A commit is weighed only if its own publisher's claims may fill the quota | From 117 ms to 44 and 66, against 23 alone (busy Zen 5, development build) |

The guess that a small publish waits behind large ones was incomplete. While anyone had a claim, every commit read the catalogue's recent entries once for each receipt.

## Repair from afar

Only trees over 128 KiB were striped, so all small ones shared one connection: about 1.5 a second at 350 ms and 2% loss. Each stripe now goes to the connection
that has been asked for least. At 400 ms and 2% loss, in single runs on a busy Zen 5:

| Connections for each fetch | 400 trees of 100 kB, BBR | 300 of them, CUBIC | One of 6 MiB, CUBIC |
|--:|--:|--:|--:|
| 8 | 43 s | 63 s | 38 s |
| 20 | 41 s | 48 s | 24 s |

So connections are no longer the limit. Trees are still received in order, and each fetch waits for its slowest handshake.

## Millions of trees

A start reads rows on eight threads, and sorts their extents before it counts them: 2.1 s for a million trees after a crash, where 0.3.1 took 5.7 s on another host.
It still grows with the trees, since redb checks every page. A start that does not would need the summary stored with each commit, redb's quick repair, and
checksums on the tables that have none. The peak of 1.1 GB while a million trees arrive is not explained.

The collector's batches had 4,096 trees, which can be four million files to erase in one commit. They now end at 8,192 files. The gain is not measured.

## A cold tier

It is not built, and the program has no setting, format or code for one.

## Live video and neighbours at 0.4.0

One run of `lab replays live` on 0.4.0 gave a median of 1.97 s, where the manual had 1.5 s. So 0.4.0 (`2ecd5b36`) ran in turn with the commit that
recorded the older figure (`ebfb32f7`). These are release builds on 32 Zen 3 CPUs and tmpfs, and each cell has three runs.

| | `ebfb32f7` | 0.4.0 |
|---|--:|--:|
| A piece's first byte, median, ms | 1,983; 1,991; 1,867 | 1,969; 1,910; 1,973 |
| The longest | 2,241; 2,262; 2,239 | 2,233; 2,238; 2,239 |
| A small publish from 80 ms, ms | 1,946; 1,853; 1,949 | 1,957; 1,956; 1,852 |
| `neighbour`: alone, median, ms | 16; 17; 16 | 23; 15; 17 |
| Beside the bulk, median | 114; 209; 109 | 73; 64; 65 |
| The longest | 583; 672; 612 | 178; 213; 247 |
| The bulk's names a second | 31,302; 29,950; 29,685 | 17,965; 16,851; 19,542 |

The neighbour's wait has about halved, and the bulk publisher has lost two fifths of its rate beside it. Live video did not change between the two.

It had slowed just before, with [witnesses](witnesses.md), which add two round trips to each change. A piece takes two changes, so that predicts 0.32 s at 80 ms.
The commit that added them ran in turn with its parent, on another such machine:

| | `5fc13164` | `4a87a6b2`, with witnesses |
|---|--:|--:|
| A piece's first byte, median, ms | 1,670; 1,640; 1,682 | 1,966; 1,906; 1,968 |
| The longest | 2,152; 2,099; 2,117 | 2,252; 2,247; 2,240 |
| A small publish from 80 ms, ms | 1,428; 1,543; 1,456 | 1,953; 1,850; 1,950 |

The step from 1.5 s to 1.67 is not explained. A commit that carried its channel's move would save one of the two changes.
