# The own region first

## The problem

At 350 ms with 1% loss, two runs of the checker missed the 20 s in which every acknowledged name must be read back
after all relays lose their disks. No answer was wrong: service came back after 5-13 s and 19-23 s. The machine was
overloaded, but the logs showed two needless crossings of the ocean.

| Seen | Change |
|---|---|
| A core spread its fetches over all origins of a group, so two cold runs in three came from afar, and small files waited behind large ones | It asks its own region's origins first. They then carry all of that region's misses |
| A page of the catalogue that took over 2 s was thrown away, and an edge whose cores were still copying called each far core in turn | A node that starts 512 or more entries behind keeps to its own region's parents for up to 8 s |

The wait is bounded because a near parent may lie: it can delay a start by 16 s, once. No other design was built.

## Runs

`lab check --apart 350 --regions 3 --packet-loss 1`, each seed once. With both changes the last name of seeds 10
and 11 was read after 4-5 s, and without them, at the same time, after 12-14 s. Seeds 12 to 15 passed too. The
changes were not measured apart, and the load of the failed runs was not made again.

Outside a start's first 8 s, a page is still given up when the rounds change parent.

## A near core that is still starting

One check at 350 ms with 1% loss left a wiped edge unavailable for 28 s after a blackout. Its log shows the near cores closing
its links, and later a page from a far core timing out. A core closes every link until its first bulletin, and the edge gave up
on any core whose link failed. It now asks such a core again, within the same 8 s. The same two seeds then passed. They had
also passed once before, so the cause is inferred from the log, and not proved.
