# An idle core says `ok` while its origins are frozen

**Shows:** with every origin stopped by SIGSTOP, a core's `/healthz` said `ok` for 40 s, and turned 10 s after the first cold request. The manual says 2 s. `status --check` is right.

**Cause:** the connections stay open, and only a fetch notices that nothing answers.

**Still open.** No fix was tried, and it has no test.

Found by: the promise check.
