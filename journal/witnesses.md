# Witnesses

## The problem

Every lease needed the registry's leader and a majority. Two dead replicas, one dead and one rebooted, or full disks stopped every download,
cached or not: by channel at once, and by name after 8 s. An election held requests for 1.6 s. P4 allows better. A relay needs only to have heard, within 10 s, from
someone who would know of any acknowledged revocation.

[The manual](../docs/internals/witnesses.md) has what was built, and `witness/src/rule.rs` the rules.

## Choices

**Every change waits for the witnesses, not only withdrawals.** The first plan let publishes skip them, with "not found" unavailable during an outage. But `update` asks
for deltas that may not exist, and origins collect by what a fresh view lacks. That plan needed two kinds of freshness in relays, origins and players.
Now there is one, and rounds never touch Raft. The price is in the table below.

**A witness holds a state only once its host has the entries.** Sending withdrawn names with the head would keep Retire, but a cold install of the new release also needs its
bindings. Origins copy the catalogue anyway. Relays can still hear of an unacknowledged state whose entries die with the replicas. So a view has two heads, and a relay needs only the acknowledged one.

**The seating names the witnesses.** A second signed list would have needed its own order, files and switch.

**A lease also needs half of the seats or half of the origins.** With "any three" alone, five replicas and three origins would need six for a change. Two replicas and an origin down would then block publishing, which it did not before.

**A change of witnesses needs no entry in the log,** since a revocation must be acknowledged without the log. The seating itself [lists the earlier panels](former-witnesses.md).

**Stamps in place of crash vectors.** A second round of asking would also show that holders held at one time, but costs a round trip on every change. Stamps cost one only after a restart.

**A launcher waits out an outage only if its studio says so.** `outage_wait_seconds` is zero by default, since callers rely on a call ending at its time-out.

## What it costs

Three regions 150 ms apart each have a replica, an origin and a core. These are medians of six or seven whole commands, in the test profile on a busy machine. The
first column is the same program without seats, so with Raft's reads and one signature.

| | Without | With witnesses |
|---|--:|--:|
| A round, as an HTTP "not found" | 173 ms | 168 ms |
| `channel set` | 882 ms | 1,130 ms |
| `retire` | 1,516 ms | 1,798 ms |
| `publish` of a small file | 1,063 ms | 1,363 ms |

So each change takes two more round trips. At no distance the difference was within the noise. Under faults at 400 ms, the simulation's writers finish 1,497 commits in 300 seeds, from 2,438.
The rate of commits under load has not been measured.

A new player in five regions took longer than with 0.3.1, and the certificate was suspected. `strace` showed that both versions slept before they opened any socket. The clock starts with the process,
so every edge seemed to have failed at time zero, and the pause before a redial applied. Ending that took 112-114 ms to 94-99 on a busy Zen 5, where 0.3.1 takes 105. What made the first difference is still not known.

When the leader died, requests through a channel still waited 0.78 s, and 1.07 s when it froze. The core of its region opened a link to a far replica, which then asked far witnesses.
Keeping that link open would have left 300 ms of waiting and two round trips. Now a late round also goes to the region's witnessing origin, which needs one: 0.30 s and 0.41 s.
Origins' bulletins are of no use to launchers of 0.3.1, so overlays with no distance do not take that shortcut. A region with no witnessing origin still takes the long way.

These are blocked now, and were not before:

- Any change of names or channels, and the acknowledgement of a revocation, with three of six witnesses down. All origins being down is such a case.
- Reading names, while a change is logged and cannot be acknowledged.
- Delivery, with all three origins and one replica down.
- A retire or a rollback waits until enough witnesses have copied any large commit before it. A revocation does not.
- Changes, after two dead witnesses have been expelled while a third is down, until `overlay stopped` names them.

## The model

It explores one revocation under reboots, lost disks and changes of witnesses, with one witness copying at a time. [Former witnesses](former-witnesses.md) lists the panels.
Six weaker rules each hide a revocation. The model found two holes in the first rules:

- With two seats, one word gave a lease. A drained seat could then give leases alone. Two now need both.
- A poll went by the seating that was settled when its last answer came. A witness that had answered could forget, and count again under the old seating in between. A poll now goes by what it knew at its start.

## Wrong guesses

- A replica signed an ordinary bulletin beside a certificate with an unlogged revocation. `lab check` showed a lying edge stripping the certificate for a player that knew no seats. Such a bulletin now has its own label.
- A lone replica's witness counted as soon as it had heard "all" of its panel, so an old disk gave leases. Without origins, it now waits for the replica's own rule for starting.
- The simulation took any applied entry for acknowledged, and the story of a forgotten acknowledgement lost a revocation. Witnesses made both untrue, so one now asks the leader and the other loses a grant.
- Accounts were taken to be of no concern to relays, so their changes did not wait. Then they gained paid folders, and one could be acknowledged that some edges never heard of.
- A witness believed any origin about what had been acknowledged, so a stolen one could end the wait of queries and the stricter rule after a change of witnesses.

## What is left

- The endorsement and the push are two round trips in a row. Seats could endorse unasked as they apply, and send that to the origins themselves.
- A witness does not sync the catalogue's entries. After a power cut to all within 5 s of a change, delivery waits for the registry.
- Witnesses take a restore's era at once, so delivery stops while that is held back.
- Origins still report seatings to the replicas. Witnesses could take that over.
- Only a seat's word counts for what has been acknowledged, but one seat's is enough. Signed answers of the holders would prove it.
- A player checks eight signatures for a bulletin. The issuer's two and a known seating's could be skipped.
- An origin that asks the witnesses itself has its own address as a parent. Its pages then try that address too, which wastes a call and can log a refusal.
- Launchers of 0.3.1 stop for every publisher while a revocation is unlogged, since their request names none. A replica could sign them a table that the log never had, but that is
  code for old programs alone, and it helps only while the registry has no leader, when they stopped under 0.3.1 too.
- The log's archive is bounded at 32 MiB. Growing it while a replica is down would only move the bound, and could fill every disk alike.
