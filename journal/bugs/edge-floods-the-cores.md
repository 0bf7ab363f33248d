# A stolen edge ended the other edges' leases

**Showed:** An edge left long reports unfinished on 160 links to each core, and finished them all at once. The other
edges got no rounds.

**Cause:** a link took its turn of the rate before any byte came, so turns could be saved up, and reports were decoded
on the thread that answers rounds.

**Fix:** the rate is charged when a frame begins, with the key's other reports waiting unread. The frame must keep
moving, its rows are bounded, and it is decoded on another thread.

**Test:** `an_edge_saves_up_no_reports_and_sends_no_longer_one_than_an_honest_edge`.

**Cost:** none.

Found by: the audit of 0.3.0.
