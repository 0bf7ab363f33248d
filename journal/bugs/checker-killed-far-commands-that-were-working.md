# The checker killed far commands that were working

Found by `lab check --apart 350 --regions 3`, on odd seeds.

**How it showed.** "It did not hold that a release can be shipped". Every try was killed after 25 s. The run's 38,390 operations broke no other promise.

**Cause.** A trace of each request of a patch's publish, at 350 ms and with no fault, shows no wait but for answers:

| Step | Seconds |
|---|--:|
| 18 questions to the registry and the publish's record, mostly in turn. Seats confirm most, which takes three round trips | 17 |
| Reading the base release from a cold edge | 9 |
| The origins | 7 |
| The commit and the move | 5 |

That is 38 s, or about 110 round trips. 0.4.0 took 26 to 31 s, since it believed one replica and checked less. No promise bounds a command's time.

**Fix.** The checker gives a command its near 6 s and 130 round trips. Up to 146 ms, that is still 25 s. A write must still succeed within 90 s.

**Not done.** Many of those questions could be asked together. `a_patch_is_published_within_25_s_with_350_ms_between_any_two_hosts` still fails.

**Cost.** A far command that hangs is noticed later.
