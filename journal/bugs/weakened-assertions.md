# Five assertions had been weakened

Found by a review of the tests' history.

| Test | Had become | Is now |
|---|---|---|
| `a_retire_takes_a_delta_that_came_after_it_began` | Blind to the retire's exit code | Requires 0 |
| The registry tests' `publish` | Retried any stale receipts | Retries only if another replica leads |
| `an_upload_that_is_queued_at_a_working_origin_outwaits_its_time_out` | Deleted with the queue that it filled | Back, against mock origins that say that they are working. `a_request_that_waits_at_a_working_origin_hears_so` has the real origin's half |
| `a_leader_that_has_lost_its_majority_signs_nothing` | Waited 60 s for a gauge | Reads it once. A health check that finds the replica out of touch now sets the gauges, which lagged by a heartbeat |
| A secret patch's size | Allowed a tenth more if the secret changes | Allows a sixteenth |

**What failed.** A twentieth for that patch: it takes 1,112,771 bytes against 1,056,042, or 5.4% more. Its patches may only copy, since any other kind
gives away the old build. That is the cost of closing a leak, and the guide says so.

**Cost.** None.
