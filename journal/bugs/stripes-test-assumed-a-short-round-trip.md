# The test of stripes assumed a short round trip

**How it showed.** `a_large_file_comes_by_stripes` got all of its 64 MiB from one edge, in 3 of 92 runs on one CPU beside four busy loops.

**Cause.** The test was wrong. A download that takes a stripe in under 32 round trips takes 256 MiB from each edge, by design. In each
failure the handshake had waited 5 or 6 ms for the CPU, and the first 8 MiB then came in about 65 ms. So the download counted as fast.

**Fix.** The test's caller pauses after the first chunk, for long enough that the download is slow for any round trip that the client
can have measured. It now also requires that two edges each send over half a stripe, where a few bytes were enough before.

**Cost.** The pause, which is 128 times the wait for the first chunk.

Found by: the full test run on two CPUs.
