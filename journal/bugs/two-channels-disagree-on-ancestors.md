# Two publishes of one release to different channels conflict

**Shows:** two machines publish the same build under one name at once, each to its own channel. In 2 of 10 runs one exits 1, since `.ridgeline/ancestors` is
bound to other content. A rerun succeeds, and nothing is lost.

**Cause:** each finds the name unbound, and lists the releases of its own channel in it.

**Fix:** a publish that loses the name of its list, or of a delta, makes the release once more and goes on without that part, as a rerun does.

**Test:** `one_build_can_be_published_to_two_channels_at_once`.

**Cost:** the loser reads its build twice. Players who skip a release of its channel find no chain of deltas to this one.

Found by: a tester of plain use.
