# Seats

Partly overtaken by [witnesses](witnesses.md): seats now endorse each state once, and no longer each bulletin. The last section was a sketch of those.

## The problem

In 0.3.1 one replica's signature spoke for the registry, its folder could begin an era, and its seeds said who votes. Three known issues
followed, each with a test that was expected to fail. Two of five hosts that went back whole started a history of their own. A node that had
missed an expulsion followed the thief. A thief's made-up progress locked nodes out of the true registry. About 1,100 lines weighed who had said
what of whom, and the notes in `bugs/` that begin with "Overtaken by seats" show each patch leaving a smaller hole.

## What was built

The root key signs a numbered seating. A bulletin counts with a majority of its seats, and whoever has seen a seating refuses earlier ones.
[The protocol](../docs/reference/protocol.md#rounds-bulletins-and-leases) has the formats.

**A change of seats does not begin an era.** That was the first plan. But a new era makes every relay fetch the catalogue again and every origin
spare its trees, and all that was needed is an order. So the number orders seatings, and an era stays what it was: a break in the history.

**Seats follow the voters.** Putting a seating in force when it is logged would stop delivery whenever one replica grows to two, until the
second is installed. So it is offered, and a rule of the log (`state/seats.rs`) takes it up once enough of its seats vote. It follows that a
folder must keep two seatings: a launcher that was given the offered one would refuse the one in force.

**A quorum alone does not stop hosts that go back.** Two hosts with an old disk and an old seating are a quorum of that seating. Relays that
know better refuse them, but they would still acknowledge a revocation. Nothing on those hosts can tell, so someone outside must.

| Who tells them | Result |
|---|---|
| Origins put the seating's number in receipts | Stops only publishes. Publishers of 0.3.1 decode receipts, so there is no room for a field |
| Each client knows the seating | Publishers of 0.3.1 do not |
| Replicas listen for 3 s, as before | Fails if the others are silent |
| **Most origins report before a replica that no majority vouches for starts** | The hosts sign and acknowledge nothing. Chosen |

The first version let a replica vote once *most* origins had stored its seat. Writing the model showed the hole: one origin misses it, a second
loses its disk, and those two are a majority. So every origin must store it. `voters_model.rs` shows that 2 of 3 storing, or 1 of 3 reporting, loses entries.

**Local bulletins carry a certificate.** With one signature they could bring an edge no news, so during a publish every first request would
have waited for a full round. A local bulletin now repeats the last certified state with that certificate. Only its age is one seat's word.

**An era is signed for one attempt.** Its low 24 bits are drawn by the replica and kept in its data folder until used. Otherwise one signed
file could start two histories under one number.

**Kept:** `forks.rs` and the skipped terms, 70 lines. They are the last defence if most origins go back too, and before the switch.

## What it costs

| | One signature | 3 seats | 5 seats |
|---|--:|--:|--:|
| Checking an attestation; best of 2,000 in the test profile, on a busy machine | 83 µs | 167 µs | 258 µs |
| Its bytes, without the path | 412 | 702 | 868 |
| Median round at a replica, in ms; see below | 1,361 and 1,381 | 1,749 | 1,769 |

The last row is from `lab sim --registry`, three far seeds for each size, with and without a seating. Its hosts are 400 ms and more apart, under faults and
three writers. So a round takes one more round trip when the state changes during the read. Otherwise the seats answer during the leader's
confirmation. Acknowledging a retire or a move costs nothing more.

These now stop something that they did not:

- Delivery needs a quorum that has *applied* the state. Before, a voter that was far behind, or whose disk hung, could still confirm a read.
- After a recovery, one replica of three no longer delivers alone.
- An origin that is down keeps a new replica from voting. Most origins being down keeps the registry from starting after a power cut.

## Wrong guesses

- An early answer was taken if its sequence equalled the read's. An empty ledger and a founded one both have sequence 0, so a new replica issued an
  uncertified bulletin of nothing. Seed 3 of the simulation found it in its first second.
- Origins called the replicas of their last bulletin. After a recovery that lost two of three, there is no bulletin until a new replica has joined,
  and that waits for the origins. Seats now carry an address.
- A starting replica asked each other one only once. Two new replicas with old seeds could then wait for each other for good, since a seating gives no
  record to call by. It showed as a rare time-out in one test.
- Any later era in a replica's folder stopped it. A rehearsed restore signs one, and the next `overlay add` would have spread it to all. Now only an
  origin's report stops a replica that has state.

## Compactions and withdrawals

Both had one signature, so any stolen replica could hide live names in a gap, or leave a retire out of a list. A signed gap also made a
launcher give up a true binding. The obstacle was that each replica scans at its own moment, so no two had the same statement to sign.

| Option | Result |
|---|---|
| Log the compaction, and put its hash in the bulletin | Each replica must still scan before it applies the entry, which would hold up the log. Launchers of 0.3.1 decode the bulletin |
| All scan at sizes from a fixed ladder | A replica that skips a step, because its scan was slow, has nothing in common with the others |
| **The issuer names a size, and the others scan at that size** | Gaps depend only on the size. Chosen |

A scan can take minutes, so the issuer asks again twice a second, and begins no later scan meanwhile. A replica that is due a scan uses one
that it made for another if that is recent enough. At worst each replica scans once for every replica; that has not been measured.
Each cosignature adds about 100 bytes, and a list of withdrawals takes one more round trip between replicas.

The first version had each seat answer the edge's question about withdrawals for itself. But an answer ends with a read, and reads end
elsewhere in a replica that has packed more. So the issuer names the exact entries.

A stolen replica can still keep one thread of each other replica scanning, and so delay compactions. Gaps that a node dropped before it
knew the seats stay dropped.

## Folders that are behind

A seating's number is the sum of the replicas' serials, so that a folder from a backup would sign one too low to be taken. But an expulsion adds 1,024. Such a folder
then outranked the true one, with a seating that left out voters. Where it was refused instead, the command took back an expulsion that was in force.

Every command that changes a node now first asks for the seating in force. The root key signed that, so the folder can compare its records with it, and signs no seating
while they differ. Carrying over the seats that it lacks was the other choice, but after a restore it could not have expelled those. The registry cannot make this
check, since a seating comes before the expulsion that explains it. The same question gives a new node the present seats. An offline folder has only the operator's word.

A seat at first signed any of its last 16,384 states unless the keys had changed, which let one thief hide retires without leading. The bound is now a lease.
It costs an honest replica nothing: a state that was replaced longer ago was read for nonces whose lease has ended.

## A stolen leader

The seats sign what the log gives, and a thief can take the lead. [That has an entry of its own](stolen-leader.md).

## Adding witnesses

Witnesses that attest freshness with no leader are meant to be an addition:

- **Who they are** is a second root-signed record, `Witnesses { seating's era, number, list of Seat }`, ordered like seatings and kept beside them.
  `Seating` does not change, so its signatures stay valid.
- **A certificate is already a proof of a head without its nonce.** A local bulletin uses it so, with `earlier_nonces`. A witness keeps the latest
  bulletin, its issuer's signature and its certificate, and takes no head without them.
- **A witness signs** `{ nonces, the era and sequence that it holds, the root of its revocations }` under a label of its own. A lease then needs three
  such words and a certified head that is at least as late as each.
- **On the wire** the optional last field begins with the byte 1 for a certificate. The byte 2 is free for a certificate and witnesses' words, at the next level of links
  and by a new kind of ask. `codec::tail` refuses any other byte, so an older peer never mistakes one for none.
- Witnesses should also take over the origins' reports. There are few of them, while "every origin" gets harder as origins are added.
