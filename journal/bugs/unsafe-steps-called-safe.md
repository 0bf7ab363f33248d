# `status` and `overlay` called unsafe steps safe

Found by testers of restores and of quorums.

**How it showed.** `status` let a replica reboot that the witnesses needed, or whose stand-in had no vote. `apply` expelled a replica before its successor voted. A plan was silent about a region
whose loss stopped all changes. `overlay seat` switched beside a core of 0.3.1, and updates then failed.

**Cause.** Each worked out "enough" for itself, from the healthy replicas alone.

**Fix.** `Quorums` in `overlay` says what the voters, the seats and the witnesses that are up can do, by the witnesses' own `Panel`. `status`, plans, `apply`, `drain`, `rotate` and `expel` ask it.
A replica stands in only once it votes. `overlay seat` reads each relay's `ridgeline_follower_link_level`.

A tester of this fix found that `overlay seat` skipped its checks once a seating of 0.4 was in force, since it checked another seating than it signed.

**Tests.** `quorums.rs`, and `outages/minorities.rs`.

**Cost.** Taking out a replica or an origin also dials every other, for up to 4 s. `overlay seat` only warns of a relay whose metrics it cannot read.
