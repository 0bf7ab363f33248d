# A core with a full disk slowed its region to a crawl

**How it showed.** A region's only running core could not store its catalogue, and said so. Its edges took 14 to 24 s for a new file
of 48 MiB, beside healthy cores in the next region. With that core killed they took 0.2 s.

**Cause.** A parent holds a child's ask for an unknown name for up to 4 s, in case it is a round behind. It did so even when it knew
that its catalogue had stopped, and an edge races another region only after 5 s.

**Fix.** A parent whose catalogue is stuck or hung refuses such an ask at once, so the child tries the next. One that is only far
behind still waits, since all of a child's parents may be so after a large publish.

**Test.** `a_core_whose_disk_is_full_keeps_no_edge_waiting_for_a_new_name`.

**Cost.** None. Asks are still held in the 8 s that it takes to call a catalogue stuck.

Found by: a tester of failing disks.
