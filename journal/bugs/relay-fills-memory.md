# One dishonest relay filled honest nodes' memory

**Showed:** A false page of 31 MiB took an edge to 3 GB. An edge's unfinished frames held 5 MiB on each of its links
to an origin.

**Cause:** each empty entry of a page became a value in memory, and an origin read a repair request before it checked
the role.

**Fix:** a catalogue link takes replies of at most 8 MiB, and the lists in pages, compactions and tables end at what
an honest peer can send. An origin checks its peer when a frame begins.

**Test:** `tests/long_lists.rs` of the proof crate, `an_origin_leaves_an_edges_long_frame_unread`.

**Cost:** none.

Found by: the audit of 0.3.0.
