# A flood fails downloads, and costs leases

## Leases

**Showed:** behind a flooded core, up to 51 downloads failed because their edges had lost touch with the registry.

**Cause:** the core [had no cookies](flooded-core-had-no-cookies.md), and lost 70% of all packets. And a round's time-outs doubled, though its socket asks for linear
ones: Linux gives those only after the first slow start, which BBR never leaves on so thin a stream. With a floor of 200 ms, as before Linux 6.15, a lost
request was sent again 5 times in 4 s under BBR, and 10 times under CUBIC.

**Fix:** both ends of a link of rounds use CUBIC, and BBR only for a long reply. No download failed in six runs of a flooded core, nor in three with the two
options of Linux 6.15 turned off. It has not run on 6.12 itself.

**Test:** `a_link_of_rounds_has_bbr_only_for_a_long_reply`.

**Cost:** a long reply starts from CUBIC's window.

**Open:** a cold edge with one receive core, which lost two thirds of its packets, failed 5 downloads in one run of three. We did not find whether it lost
its lease or its parent. In three more runs each, in turn, none failed, and it got 248-285 MB/s with this fix and the nudges, and 228-256 without.

## A crowd

**Showed:** of 10,000 plain HTTP players at two workers and two receive cores, 1,500 to 2,250 downloads fail, and none in peace.

**Cause:** stock TCP backs off past the player's 5 s. In one run the players had 1,567 sockets at their third time-out or later, and the edge had 799 that were idle for 3 s, of which 8 had
bytes waiting. A quarter to a third of all packets find the receive queue full. Repeats fare worse than first tries, probably because the kernel's timers send them in
bursts. A wait for a turn, of up to 3.75 s, counts against the same 5 s. The filter passed enough: with a third receive core, a twentieth is lost and 0 to 8 downloads fail.

**Tried:** an edge cannot make a peer send again, so only less loss helps. In a profile the filter is a fifth of a receive core, with the first touch of each frame, so no
change to it makes room. Three queues on four cores failed 346 and 699, and halved goodput or worse. Without the rig's pauses of 50 ms, 1,121 failed.

A second look found two more causes. Honest players' TCP is a third of a receive core, and a part of that is sending what waits in sockets. And the row's first 5,000
players nearly all connect in one instant, as the flood begins. A capture showed 45% of their SYNs lost, and 42-64% of the repeats, which come in bursts too. The later
ones, who arrive evenly, lost 15-22%. A queue of 256 frames cannot hold such a burst.

| Tried, in single runs | MB/s in the flood | Failed |
|---|--:|--:|
| Nothing | 12,100; 12,300 | 1,095; 2,011 |
| A wait for a turn of at most 0.75 s; 0.3 s | 10,700; 8,300 | 2,201; 2,094 |
| No short floor for the edge's own time-outs | 12,300 | 706 |
| Acknowledgements thinned to three a window; and no short floor | 14,200; 14,600 | 1,376; 1,709 |
| [All honest packets handed to the workers' cores](../../experiments/helper-cores) | 5,300 | 0 |
| At most 64 KiB unsent in a socket | 13,700 | 426 |
| 16 KiB | 12,000; 12,700 | 631; 199 |
| 4 KiB | 13,600 | 580 |

Shorter turns mean more last acknowledgements to lose. Thinning passed nearly as many as before, since on a short path nearly each is the last.

**Fix, in part:** hosts with five cores or more leave three to receive. And in a flood, a near and fast plain HTTP reader has only 16 KiB unsent, so that its worker does the
sending. Our own client gained nothing by that, and keeps its allowance. In turn with the commit before, on four cores unless stated:

| Plain HTTP | Before: kept, % | MB/s | Failed | After: kept | MB/s | Failed |
|---|--:|--:|--:|--:|--:|--:|
| Crowd | 73; 86; 80 | 10,900-13,800 | 1,266; 2,657; 2,292 | 68; 78; 90 | 10,900-13,000 | 1,233; 852; 647 |
| Warm | 68; 63; 71 | 11,500-11,600 | 2; 0; 1 | 73; 91; 80 | 11,700-12,700 | 1; 0; 0 |
| Cold | 74; 41; 37 | 340-380 | 1; 3; 2 | 55; 47; 31 | 310-450 | 0; 1; 1 |
| Crowd, six cores | 87; 79; 90 | 17,200-19,500 | 5; 3; 0 | 90; 81; 77 | 17,100-17,700 | 1; 4; 5 |
| Warm, a flood of 100,000 | 93; 87; 90 | 13,600-14,800 | 0 | 80; 69; 86 | 13,300-13,700 | 0 |

Peace, which the change does not touch, moved from 13,900 to 19,200 MB/s in the warm rows, so MB/s says more than the share.

**Test:** `only_in_a_flood_is_little_left_in_the_kernel_for_a_near_http_player`.

**Cost:** where a flood does not overrun the receive cores, the workers take on that sending for nothing. The last two rows' medians are 6% and 1% lower.

**Open:** `lab rows flood/crowd-http`. The flood takes about 1.5 of the four cores, and 12 GB/s takes 2.6 more. So on this rig they can lose few packets or keep 70%, and
not both. Left to try: four receive cores, and a real card, whose frames cost far less.

Found by: the audit of 0.3.0.
