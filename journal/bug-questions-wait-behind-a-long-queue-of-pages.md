# A lagging relay's questions wait behind a long queue of pages

**How it showed.** On a line of 300 kbit/s to 1 Mbit/s that queued about 9 s of packets, an edge that was restarted while behind got no
lease. In one run of three, an update at such an edge timed out, and so did downloads below such cores after `key resign --all`.

**Cause.** A page is up to 1 MiB, and its sender fills the queue. A handshake is given 5 s, and waits in that queue. The other two were not
traced, but a long reply with bindings waits there too, as does the handshake of a link that a core opens to pass a question on.

**Tried.** A relay's own two links are opened beforehand, which mended the rest. With a queue of under a second the restart works, and
the downloads finished in the last two runs. Smaller pages were not built: a short page is how a parent that trickles is recognised.

**Still open.** Nothing wrong is served, and the relay recovers once it has caught up.
`an_edge_that_starts_behind_a_long_queue_of_pages_serves_its_live_names` may fail.

Found by: a tester of the fixes.
