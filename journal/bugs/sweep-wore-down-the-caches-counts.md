# A sweep of cold names wore down the cache's counts

**Showed:** in an outside test with one dishonest core, a sweep cut the players' hit ratio from 54% to 40%, and stalled requests for 12 s.

**Cause:** all counts of reads were halved whenever eight times the cache's size had been missed, so a sweep set the pace at which the cache forgot. It also overwrites
the table that remembers evicted pieces.

We read 8,000 files of 4 KB by Zipf's law through a cache of 16 MiB, with four cold names after each read. One run each:

| Cache | Hits in peace | Beside the sweep |
|---|--:|--:|
| Before | 81.2% | 72.6% |
| Only a piece that comes back counts towards halving. Kept | 81.2% | 73.9% |
| Before, but an entry is never overwritten by one with fewer reads | 81.2% | 72.6% |
| Before, with 128 times the slots, as many for each piece as files of 512 KB have. They take a quarter of this cache | 78.5% | 75.3% |
| That table and the kept change | 78.5% | 77.8% |

**Test:** `a_long_sweep_does_not_make_the_cache_forget_what_players_have_read`.

**Left:** a sweep of tiny files still overwrites the table, and bots that read the same names twice count as players do. The stalls, which need the dishonest core, were not reproduced or tried.
