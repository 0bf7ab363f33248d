# A large cache kept players out

**How it showed.** An edge whose operator had given the cache 14 of 16 GiB took 512 connections, where 0.3.0 took 32,768. With
default settings, one of 4 GiB took 6,144, fewer than the 10,000 players that the manual measures. This was never released.

**Cause.** The fix for [stalled downloads](stalled-downloads-outgrew-the-host.md) gave connections only the memory that a full
cache leaves.

**Fix.** The cache gives way. Five times a second it is fitted to what the open connections leave, down to a quarter, and loses what
is read least. The default limit counts on that for up to 12,288 connections. More are taken only where they fit beside the whole
cache, so that bots cannot shrink a large host's. A limit that the operator has set shrinks the cache in the same way.

**Tests.** `a_crowd_that_does_not_fit_beside_the_cache_gets_its_memory`, `a_cache_that_gives_way_keeps_what_is_popular_and_grows_back`
and `connections_fit_the_memory_and_a_large_cache_keeps_no_crowd_out`.

**Cost.** On a host under 8 GiB, or with a cache of over half of the memory, a crowd's connections displace cached content, also
if they are idle. That content is then read from disk.

Found by: a review of the fix.
