# A seed did not replay

**Found by** `a_seed_replays_exactly`, which failed in up to half of its runs, and more often beside other tests.

**How it showed.** Seed 1 went one of two ways, 70 ms after a replica's start on an old disk.

**Cause.** Simulated nodes kept their seals in the machine's folder in `/dev/shm`. Every node that starts on the machine sweeps away the seals whose
data folder is gone, and a simulated disk is gone for a moment while its snapshot is put back. So another process decided whether
a witness still counted. A log of every frame showed it: in 2 of 24 runs the witness's first request said that it was recovering, and only those two went the other way.
Real nodes are not at risk, since a lost seal only makes a node more careful.

The same log showed a second source, which had not yet changed a run. A leader's random clock number took 9 or 10 bytes in a frame, and narrow links go by a frame's length.

**Fix.** Each run keeps its seals in its own folder. The clock number has its top bit set.

**Tests.** `no_node_outside_a_run_breaks_the_seal_of_a_disk_that_is_being_put_back`.

**Tries that failed.** Ordered maps in place of the hashed ones under `raft/`. Running the timer of introductions only on a restored replica
hid it, by giving the seed another story.

**Cost.** None of the fix. The change of the timer stays, so a replica that joins after a restore does not call the origins. The restored one does.
