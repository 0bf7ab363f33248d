# Begun downloads starved in a slow crowd

**How it showed.** Among 8,000 honest slow players on an edge with 64 MiB of cache, some waited up to 66 s for a byte.

**Cause.** A slow reader whose piece found the cache all in use read it into memory of its own only if the piece was long. With a
short one it joined the line for memory, which such a crowd hardly moves.

**Fix.** The length no longer matters. Only a reader's first open piece may do this, so that one who stalls keeps one piece and not all
that was read ahead.

**Test.** `a_slow_reader_of_a_short_piece_does_not_wait_for_a_cache_that_is_all_in_use`.

**Cost.** More short pieces pass by the cache while it is full.

Found by: the audit of 0.3.0.
