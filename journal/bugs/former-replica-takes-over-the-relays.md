# An expelled replica, or a replica's old key, took over the relays

Overtaken by [seats](../seats.md), which replaced this fix.

**How it showed.** Whoever had such a replica's folder ran `registry recover --force`. Relays that asked it once followed it
for good: they served a revoked key, gave 404 for live names, and said `ok`.

**Cause.** A bulletin's signer was checked only against the tables of the bulletin's own era, and a recovery begins a new one.

**Fix.** A node keeps the newest record of each replica that it has heard of, and checks every signer against it in any era.
Records, not ids, so that a replaced key is refused too. They are synced as soon as they change, in the new file
`known-replicas`, which version 0.3.0 ignores.

A node that was away, or has an empty disk, has not heard of the change. So one with no lease asks each of its other parents,
for up to 3 s, before it follows a new era (`doubt.rs`).

That alone left a node with the thief for good if no honest parent answered in time. So the file also keeps the era in which each
key last signed. Tables of another era that admit none of the signers of the node's own take it there, even if that era is
earlier. Rounds stay with a parent that answers, so in an era that a thief could have begun, a node asks another parent every 2 s
(`second_opinion.rs`). A stolen key gains nothing by this rule, since it could always begin a later era.

**Tests.** In `follower/tests/following/memory.rs`: `an_expelled_replica_is_followed_in_no_era` and
`a_replicas_old_key_is_followed_in_no_era`, which also crash the node and restore the registry to before the change. For nodes that
missed the change, all of `usurpers.rs` beside it.

**Cost.** A backup must be restored on a replica in good standing, with its current key. After a restore, each tier with a silent
parent returns up to 3 s later, and from then on each node makes one more handshake every 2 s.

**Still open.** For as long as such a node reaches no honest parent, it follows the thief:
`a_node_that_missed_an_expulsion_and_can_ask_only_that_replica_waits` is expected to fail.

No fix is possible while recovery stays as it is. Suppose that the node reaches only the replica R, in one of two worlds:

1. The other replicas are lost for good, and the operator has run `registry recover --force` on R. The node must follow, or delivery never resumes.
2. A thief has run the same command on a copy of R's folder, and the operator has expelled R where the node cannot hear of it. The node must wait.

The command reads only R's folder and credential, so the node receives the same bytes in both, for as long as it is cut off. It can trust no clock,
and waiting for any set time only delays both. So it acts alike in both, and is wrong in one.

Only something that the thief lacks can tell them apart. The root key's signature on each era would, if recovery needed that key, which may be
offline. But eras that 0.3.0 began have none, and must still be followed. And a thief need begin no era: with a changed program, R signs in the old
one, as an honest leader whose peers the node cannot reach does. Against that each bulletin would need a majority's signatures, which replicas
of 0.3.0 do not give, so a thief could pass for one of those.

Found by: the audit of 0.3.0.
