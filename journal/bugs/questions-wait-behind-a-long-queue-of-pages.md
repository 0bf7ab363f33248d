# A lagging relay's questions wait behind a long queue of pages

**How it showed.** On a line of 300 kbit/s to 1 Mbit/s that queued about 9 s of packets, an edge that was restarted while behind got no
lease. In one run of three, an update at such an edge timed out, and so did downloads below such cores after `key resign --all`.
Where rounds shared that queue, one large publish stopped an edge that was not restarted too.

**Cause.** A page is up to 1 MiB, and its sender filled the queue. A handshake is given 5 s and a round 4 s, and both wait there.

**Fix.** `control/src/brake.rs`. On a catalogue link, a long frame is handed to the kernel in pieces. What is outstanding is at most 16 KiB
and what the path has delivered in 0.4 s and two round trips. Packets that have arrived behind a lost one count as delivered, so loss does
not look like a queue. It is the parent that must be upgraded.

**Tests.** `an_edge_that_starts_behind_a_long_queue_of_pages_serves_its_live_names`,
`pages_cost_no_lease_on_a_line_where_rounds_share_their_queue`, and those in `brake.rs`.

**Cost.** A link's first long page takes up to seven round trips, as TCP's slow start does. A line that has suddenly become much slower
still gets one page at once. At 400 ms with 2% loss and CUBIC, an edge copied 3,000 long names in 17-38 s, and
before in 21-37 s (ten times each).
It also yields to a queue that other traffic keeps full, down to 8-16 KiB a round trip. Behind one of a second at 20 Mbit/s, 18,000 names took 69 and 75 s,
and before 30 and 60 s. Allowing for that queue would let two such links take each other's for it, and fill the line again.
That is still open. `a_page_keeps_its_pace_behind_other_hosts_queue` shows it on a simulated line, and is expected to fail.

**Tried.** Opening a relay's own two links beforehand mended only its questions. Smaller pages were not built: only their time would
tell a slow line from a far and lossy one, which needs large pages, and most of them would be late and be asked of a second parent.

Found by: a tester of the fixes.
