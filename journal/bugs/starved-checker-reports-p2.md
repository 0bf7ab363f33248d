# The checker reported P2 on a starved machine

**How it showed.** `the_promises_hold_over_such_links` failed once, with seed 474934629, at a load of 230. Links timed out, and the
checker reported a breach of P2. That run's history was not examined.

**Likely cause.** The checker restarts every origin and relay, empties the caches, and allows 20 s to read every name. Nodes that get
almost no CPU cannot do that. These are runs of that seed with 1% loss, beside busy loops:

| CPUs | Busy loops | From | Result |
|--:|--:|---|---|
| 6 | 30 | The start | Passed |
| 6 | 42 | The start | Passed |
| 2 | 14 | The start | Publishes timed out, and the run ended before healing |
| 2 | 30 | Mid-run | Passed. The first name was read after 4.7 s |
| 2 | 80 | Mid-run | P2 failed. The first name was read after 12 s. Each origin was found to hold every segment |
| 2 | 200 | Mid-run | P2 failed. No name was read in time, and two origins' checks ran out of time too |

In the last two, the loops ended about 25 s after healing. Every kind of player was served within 2 s of that, with no restart.
No run gave wrong bytes, or "not found" after healing.

**Fix.** None. The test and its limits are unchanged. After such a failure, look at the reads after `healed` in the history: a starved
machine gives only `unavailable`.

Found by: the full test run.
