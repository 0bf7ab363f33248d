# A far command drops the leader before its link has opened

**Shows:** `lab check --seed 12021 --apart 400 --regions 3 --registries 3` failed for want of progress. With no fault, a publish of 40 KB took 22 to 34 s, and the checker allows 25. The command of 0.3.0 is as slow.

**Cause:** in part, opening a link takes 1.2 s there, and a command asks the next replica after 1 s, which sends it back. Each request to the registry loses 2.6 s.

**Still open.** No fix was tried, and it has no test but that seed.

Found by: the promise check.
