# One replica's wrong clock inflated `usage --since`

**Showed:** after one clock had been a year ahead, old downloads showed in every later period.

**Cause:** the command took the highest figure of any replica.

**Fix:** it leaves out a replica that has more in the period than most replicas leave room for.

**Not taken:** the median, which is too low when two replicas have missed reports.

**Tests:** `a_wrong_clock_is_outvoted_and_missed_reports_outvote_nobody`.

**Cost:** a second query with `--since`. It takes three replicas that answer.

Found by: a tester of quorums.
