# Stalled downloads took an edge past its host's memory

**How it showed.** One address began 15,000 downloads and stopped reading, and an edge with default settings outgrew a host of 1 GiB.
8,000 honest slow players took an edge with a cache of 256 MiB to 879 MiB.

**Cause.** Each connection may keep a passing piece, and buffers of HTTP, TLS and the kernel. None of that was in a budget, and an edge
took 32,768 connections on any host.

**Fix.** By default an edge takes one connection for each 256 KiB that its cache [can leave](large-cache-kept-players-out.md), and a connection keeps one passing piece
for its long asks and one for its short ones. The table's own rule [keeps one address from holding it](three-addresses-filled-an-edge.md).
A budget for passing pieces alone was not built: it would miss the other buffers, and readers would [starve](slow-crowd-starved-downloads.md)
waiting for it.

**Test.** `downloads_that_stall_take_no_edge_past_its_host_s_memory`.

**Cost.** A small host takes fewer players unless `serve.connections_max` is set: 3,072 on 1 GiB, and 12,288 on 4 or 8 GiB.

Found by: the audit of 0.3.0.
