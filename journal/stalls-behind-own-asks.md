# Downloads that stood still while bytes arrived

**The problem.** In a launch, about 1% of downloads by datagram released nothing for 7 s or more, while their lines were busy.

**The cause** showed once a waiting reader logged its window. Six of 108 players had a wait of over 3 s, and each was like this:

```text
429..432 of edge 11 as #699, 448..448 as #695, 512..512 as #696, 576..576 as #697, 635..640 as #698
```

Three segments had been asked for again, of an edge that already had the reader's next 4 MiB. A link answers in order, so they waited for all of that, at a share of 4 Mbit/s.
The link was flowing, so nothing counted as late.

**The fix.** By datagrams the player requests each burst, so it can change the order at no cost. The first segments that a reader lacks now pass its own later asks on their link.
Asking for those again, as is done for a ticket, would have wasted what was on its way. A connection keeps its order.

In one valid run of 144 players, no player then stalled for over 1.4 s in all, and with unequal edges 1.8 s. At full size, on noisy machines, the slowest 1% still stalled for 5.6 s in all, so there is another cause
or it is the machines. The last player finished no sooner: bytes had been arriving throughout.

## Two other misses

**A seventh and eighth edge.** An edge that stalled for a cold fetch, or whose greeting was late, gave its seat to a stranger, and scouts prefer an edge that they have not met.
Now strangers are drawn only when fewer than four are left. At full size, 99% of players contact at most six edges at home, where it was eight.

**A tenth of the edges are filled by a flood.** In simulation the slowest 1% of replays are delayed 1.7 to 3.4 times as long as in peace, over six seeds. The goal is twice.
One player in a hundred meets two such edges in a row, and each costs about a second, beside 0.8 s in peace. Three changes were tried, and none is kept:

| Change | Ratio, six seeds |
|---|---|
| None | 1.67-3.39 |
| A trial that leaves the line under a quarter full ends after one sample | 1.68-3.29 |
| Also a crawling edge is raced before the other has been measured | 1.74-3.54 |
| A crawling edge is raced whatever the other's queue is | 1.79-3.68 |

**A real patch brings 2.8 to 3.4% beyond the need.** A player who lacks 25.00 MB in 300 files received, on average:

| What | kB |
|---|--:|
| Payload beyond the new bytes | 86 |
| Segments that came twice | 18 |
| Proofs and bindings that verified | 175 |
| Frames' headers and padding, notices, bulletins and other records | 442 |

So it is not the choice of edges. The last row is 650 kB for a new install of 51 MB, so about 240 kB of it does not grow with the bytes.
