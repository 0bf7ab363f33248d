# The cost of a burst, and of a miss

Each figure is one run on a Zen 3 virtual machine, with one worker and one receive core unless stated.

## The problem

5,000 slow players got 73-90% of their lines. With a tenth of the bytes cold, 10,000 on four cores got 14.6 Gbit/s in peace and 3.7 in the flood.

## Where a worker's time goes

5,000 slow players took 98,000 sends and 22,000 requests a second, and 0.76 of a core, after the changes below.

| Work | Share of the worker |
|---|--:|
| `sendmmsg`, about 5 µs a send | 65% |
| Of that: pinning the pages, and the record of a send without a copy | 11% |
| Of that: a tracing program that this machine has on every UDP send, which is not ours | 11% |
| Of that: the rig's link | 8% |
| Reading requests, and the reports of finished sends | 8% |
| Our own code | 21% |

The kernel's parts are from the call graph of an earlier run, scaled to this one's total. No function has over 6%.

**Roofline.** A send costs 5 µs almost whatever its length, and a slow line's queue holds 17 to 22 frames. So bursts of 15 cannot cost under 0.25 s/GB, and bursts of 11 under 0.33.

## What each change gained

| Symptom | Cause | Change | After |
|---|---|---|---|
| 73% of the lines, with the worker at 0.88 | The worker shared the receive core, beside an idle one | Workers [keep off those cores](receiving.md) in peace too | 98%, together with the next row |
| Our code took 3.0 µs for each send | Cache misses one after another, and a way through the scheduler's trees for each request | Prefetch a batch's sessions, and skip an empty line | 1.8 µs. The two were not measured apart |
| Cold players' bytes came from the disk, and none from the parent | Each new player had 4 MiB fetched on trust, which was evicted before its use. The patch was held twice, which left cold content a twentieth of the cache | Trust goes by the stated pace. A framed run's plain copy leaves first | 3% from the disk |
| A copied burst took a timer and a visit to its session | Only ready frames could wait in the timetable | All can | Not measured by itself |

With these and the player's longer requests, the tenth-cold row gives 21.2 Gbit/s in peace and 15.0 in the flood.

In the flood a warm byte costs the workers 0.51 s/GB at half the size, but 0.80 at the whole, where it costs 0.52 in peace. The cause is not known. The players' cores were full
there, and once a worker has a line, each request also costs a turn and a notice.

## A card with no UDP segmentation

240 fast players cost 1.11 s/GB there. The kernel's cutting is 40% of the edge's time, the rig's link 32%, and all of our code under 10%. So no change of ours reaches
1.5 times nginx, which is 0.8 s/GB.

The edge does not send players to TCP on such a card. For fast players TCP gave 1.23 times nginx where datagrams gave 1.10, but for slow ones 0.76 against 1.84,
and it does worse in a flood. A tenth for some players did not seem worth a switch in the protocol.

## A miss

| Part of `cost/cold`, of 2.0 s/GB in a profiled run | s/GB |
|---|--:|
| Copying from the socket, in pieces of one frame that another core wrote | 0.5 |
| BLAKE3 | 0.4 |
| Writing the disk cache, which is on tmpfs in the row | 0.35 |
| Copying to the player's socket | 0.2 |

The first three are over the goal of 1.0, and nothing that we tried lowers them. Unprofiled, the row gave 1.60.

Beyond the memory cache, 45% of the bytes are read again and hashed. The hash alone is 0.17 s for each GB sent, and nginx needs 0.22 in all. So a relay that checks what it
reads with BLAKE3 cannot pass 0.56 times nginx on this processor.

| Option | Result |
|---|---|
| Send fresh content without a copy too, and give its block new pages afterwards | Worse: 1,571 MB/s beyond memory against 1,949, and 1.71 s/GB cold against 1.60 |
| Keep a keyed checksum of each stored segment in memory, and hash only on the first read | Not built. We estimate a fifth more goodput beyond memory, for 0.1% of the disk's size in memory |
| Send from the disk unchecked, as nginx does | Rejected. Rot would reach HTTP players, and get an honest relay shunned |
| `io_uring` with registered buffers, for datagrams | Not built. We estimate a tenth. Containers often forbid it, so both paths would be needed |
