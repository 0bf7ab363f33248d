# A hand-over got a small edge killed for memory

**How it showed.** Under a limit of 512 MiB, the two processes of a hand-over together held more than that.

**Cause.** The old process shrank its cache to a quarter, but not below 256 MiB, which there is all of it. That floor dates from
before slow readers could pass by a full cache.

**Fix.** The floor is the smallest cache, 16 MiB.

**Test.** `both_processes_of_a_hand_over_fit_the_host`.

**Cost.** On a host under 2 GiB, the old process reads more of its last responses from disk.

Found by: the audit of 0.3.0.
