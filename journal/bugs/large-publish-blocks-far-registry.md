# One large publish blocked a far registry

**Showed:** With CUBIC at 400 ms and 2% loss, a publish of 18,600 files failed. Nothing committed afterwards,
revocations included, and every replica said `ok`.

**Cause:** that path carries about 30 kB/s, so an entry of 1 MiB takes over half a minute. Raft's call gave it 12 s,
dropped the link and began again. The client's time-outs, the leader's wait and the age of receipts were fixed too,
and each retry logged the change once more.

**Fix:** a link's meter counts bytes received and acknowledged, and a transfer ends only when they stop or stay under
8 KiB/s. A leader waits for as long as its log moves, and tells a client of link level 2 so twice a second. A second
copy of a change waits for the first. Receipts are aged until their request begins to arrive. A leader whose log has
stood still for 10 s is unhealthy. A transfer that is tried again counts as movement once it has outlasted a stall. Nodes ask for BBR, which a host may lack. Smaller commits were rejected, since a
publish that fits one commit takes effect whole.

The test then showed the same fault in the bindings that a publisher sends to a far origin, so uploads use the meter too.
A replica that carries a detour tells the leader how long it has held each request
(`receipts_stay_fresh_while_their_commit_crosses_a_slow_detour`).

**Test:** `a_full_commit_crosses_400_ms_with_2_percent_loss_and_a_revocation_follows`,
`a_slow_transfer_is_headway_and_one_that_keeps_failing_is_not`, and `tests/transfers.rs` of the control crate.

**Cost:** none. [A revocation still waited](revocation-waited-behind-commits.md) behind the commits in the log.

Found by: the audit of 0.3.0.
