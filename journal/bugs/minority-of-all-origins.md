# A minority of origins could lose a revocation, or stop delivery

Found by a tester of quorums. The power cut was a known issue, from a review.

**How it showed.** With three replicas and nine origins, one replica and the four witnessing origins acknowledged a revocation. Those five lost their
disks, and the key was served again. If the four only crashed, delivery stopped. With seven origins, a power cut in which three lost their disks let
witnesses count again without the last holder. The loss of one group stopped every change, since it had three of the four witnesses.

**Cause.** The rule assumed that a minority of the *witnessing* origins fails. The fault model allows a minority of all. The model had the same assumption.

**Fix.** The seating states how many of its origins may fail together, and three rules follow from that number:

- Holders acknowledge only if they cannot all lose their disks.
- After a power cut, a witness may stay unheard only if it cannot have the last copy. That was already the rule for former panels.
- If all four may fail, most seats hold every change, so the seats alone give a lease. It still includes two holders.

The model then found a fourth. After origins are added, a witness that missed that, and those that lose their disks, could count again under the earlier, laxer seating.
So the first change after such growth waits until too few are unaware for that.

A tester of this fix added an origin while a replica was down, and `overlay` now refuses that if changes would wait. Expelling one of four dead origins also ended the seats' lease,
since eight were left. So the number now falls from four only at an `overlay sync` that finds every witness running.

A group gets at most two witnesses, and `overlay sync` moves places to a new group.

Shipped launchers decode seatings, so the number travels as a former panel with no seats. Its presence is also the operator's word that every node is upgraded.
A round waits up to a second for an origin's word unless all four are known to be silent, since those launchers need four words.

**Tests.** The model takes the number of all origins, and hides a revocation under the old rule with seven and with nine (`each_weaker_rule_lets_one_be_hidden`).
[Its runs](../former-witnesses.md#the-model) are listed apart. `sums.rs` checks each panel with up to twelve origins, and `outages/minorities.rs` real processes.

**Cost.**

- With three replicas and nine origins, a revocation is not acknowledged while two replicas are down. It still spreads. The five that are left may all lose their
  disks, so no rule for these witnesses can differ. Five replicas do not have this cost.
- With three replicas, a power cut needs every witness back beside seven or eight origins, and every replica beside more.
- After the ninth origin is added beside three replicas, changes wait until each replica has heard of it.
- An overlay that is upgraded needs `overlay seat`.

**Not done.**

- Naming more witnesses would keep that revocation available. But launchers of 0.4 refuse a seating with over four origins, and each round would ask most origins.
- Seven witnesses in three regions cannot go on with changes after the loss of the region that has three. The four that are left would acknowledge, and the lost three
  with any one of those give a lease. That one could then hide a change, so safety was kept, and the plan warns.
