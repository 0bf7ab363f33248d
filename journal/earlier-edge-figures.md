# Figures of an edge by TCP and HTTP, from 0.3.1 and earlier

These were in the manual until 0.6.0, and have not been measured since. Their commands still run. Misses are bold.
[Beside nginx](earlier-peers.md) and [overload](earlier-overload.md) have the methods and the runs.

## TCP and HTTP beside nginx, one CPU each

Medians of three runs, as multiples of nginx 1.31, last measured on 0.3.1 or earlier. See [peers](earlier-peers.md).

| Work | Goal | Result |
|---|--:|--:|
| Real players by TCP, bytes for each second of processor time | 1 | 1.44 |
| The same over HTTPS | 1.3 | **1.25** |
| Real players who use three edges at once | Their lines' rate | **85%** |
| 10,000 slow players, and a patch six times the memory cache | 95% of their rate | By HTTP 99%, but **74-84%** in one run of three. By our client 95% from disk and **77%** from cold |
| p99 of files in memory while the cache's disk hangs | At most double | 1.1 times |
| Ten times the memory cache | 0.75 | **0.49** |
| Cold large files, frames joined; cold small files | 1.5; 3 | **1.07; 2.26** |
| 16 KiB hits: one at a time; 32 in flight | 1.6; 3 | **1.08**-2.37; 3.3 |
| Large hits; over HTTPS | 1.2; 1.6 | **0.97**; 1.66 |
| Four workers against one | 3.5 | 3.53 |
| A player's memory, beyond what is in flight | 150 KB | 97 at 1 Mbit/s; **178** at 5-100 |
| An idle relay | 30 MB | 22 MB |

## Overload

See [overload](earlier-overload.md). Each is one run by TCP or HTTP, on 0.3.1 or earlier.

| Goal | Result |
|---|---|
| Twice capacity: normal again within 5 s | 2.7-3.4 s |
| Ten times capacity: HTTP keeps 90% | **84%** |
| Ten times capacity: no begun download breaks | None on one edge. With 1,000 relays none, at **twice** their warm capacity |
| 250 curls behind a slow origin are all served | All |
| No stall over 200 ms at 70% load | 176 ms |
