# A seed did not replay

**Found by** `a_seed_replays_exactly`, which failed in a third to a half of its runs.

**How it showed.** Seed 1 went one of two ways, 70 ms after a replica's start.

**Cause, in part.** Every replica woke on a timer to see whether it should show itself to the origins, and the seed replays without that.
What chose between the two ways is not known, so other seeds may meet it. Ordered maps in place of the hashed ones under `raft/` did not help.

**Fix.** Only a replica that starts while delivery is held back runs that timer. A restore is made while its replica is stopped.

**Cost.** A replica that joins after the restore does not call the origins. The restored one does.
