# A full table ends no upload

## The problem

A listener kept 512 links for each key, and a further one closed the oldest. That keeps a thief's idle links from shutting the owner out. But game servers
share a key, and their oldest link is the upload nearest its end. Its retry then closed the next.

## The rule

A link is *streaming* while plain bytes arrive on it at 8 KiB/s or more, in frames of at most 256 KiB. The oldest 4,096 streaming links of a key keep their places.
All others share the 512 places as before. So a newcomer still outlasts 511 later ones, whatever a thief does, and a key can always revoke itself.

A link whose messages add up to over 256 KiB does not count as streaming, since an origin's session remembers what it was offered. That bounds what the new places
can cost at about 2 GiB for a stolen key, which is less than the 512 places could take in unfinished frames. The count is never reset, so a link that is
reused for thousands of uploads stops counting. Ending that needs the origin to say when a session has forgotten an upload.

| Option | Why not |
|---|---|
| Newcomers wait for one of 512 places | 512 places pass 30 uploads of 17 s a second, so 35 a second would queue without end. And a thief could hold every place at 4 MB/s |
| One table of 4,608, with the old rule | The same collapse at nine times the load, and nine times the memory for a thief's idle links |
| Displace the newest link | The owner's link would last only until the thief's next one |

## Figures

These are single runs of `ridgeline lab replays servers --mbit 1 --round-trip 40` on a loaded machine. They count failures, and say little of time.

| Replays a second | Size | At once | 0.5.0 failed | Now |
|--:|--:|--:|--:|--:|
| 35 | 2 MB | 585 | 469 of 900 | 0 of 900 |
| 100 | 1.2 MB | 1,100 | Not run | 0 of 2,500 |
| 100 | 2 MB | 1,670 | Not run | No result |

The last row's servers all run in the lab's one process, which used up its 20,000 descriptors. It needs several processes.

## The gateway

It never displaced an upload. But once nearly all of its 2,048 connections had one, each newcomer displaced the one before, whose request had yet to come.
It now keeps the latest 256, and leaves further ones in the kernel's queue.

## Dead spare links

A publisher keeps its links to origins between uploads. If a firewall forgot one, the next upload waited its whole patience and failed. Now a spare link that is
silent for 2 s and four round trips is raced with a new one. It is not given up sooner, so a stopped origin costs no more than before. Asking first on each spare
link would add a round trip to every live piece.
