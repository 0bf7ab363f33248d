# A cold edge in a flood

[overrun](overrun.md) explains the limit that this entry ran into.

## The problem

A cold edge kept 1-12% under the full flood. The flood overruns its receive queue, and its parent's CUBIC
took those losses for a full link. A parent now sends to children with a control that
[makes up for loss](congestion-control.md). This entry is what else was tried.

All figures are single runs of `benches/blind-flood.sh` on an idle Zen 3, with 16 players and 1.8 to 2.6
million forged packets a second. Peace itself moved from 390 to 510 MB/s, so ten points prove little.

| Change, each on top of the last | One receive core | Two |
|---|--:|--:|
| That control: a window of at least 128 packets, and up to 2.5 times the delivery rate | 45-55% on a busy machine | 61%, 269 MB/s |
| A send buffer of 32 MiB, as `ridgeline.sysctl` gives | 46-53%, 214-223 MB/s | 70%, 304 |
| At least 512 packets, and up to 6 times | 51-56%, 198-220 | 83%, 349 |
| [Four connections](../experiments/parent-links) | 50%, 252 | 75%, 385 |

We took 256 packets and 4 times, since 512 would swamp a slow link. Four connections raised peace as much
as the flood, and an edge already has one for each worker and core, so they stayed out. A link of the parents'
own, served by the same core, kept 111% on a busy machine.

With one receive core nothing moved the figure from about 220 MB/s. Our best reading is that the queue's free
places go to whoever knocks most often, and a parent sends in bursts.

## The filter is not the cost

A profile of the overrun receive core gives the program 18-21%. About half of that was cache misses in two
tables, and one of those is now skipped for strangers. Taking a frame from the ring is 25%, and freeing
its page about 25%. No change to the filter would let one core take 3 million a second on this rig.

## Warm

Lost acknowledgements leave near players waiting for the edge's time-out of 200 ms. An 8 ms floor sends small
responses twice in peace, so an edge sets it only while XDP sees a flood. In one run each on a busy machine it
raised 77% to 83%, and cut failed downloads by plain HTTP from 114 to 52. Stock TCP still does badly there: when
60% of packets are lost, a request is lost five times in a row for one player in twelve.
