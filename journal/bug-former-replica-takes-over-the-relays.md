# An expelled replica, or a replica's old key, took over the relays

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
`a_node_that_missed_an_expulsion_and_can_ask_only_that_replica_waits` is expected to fail. It sees just what it would after the
operator's own recovery. The root key's signature on each era would tell the two apart, but recovery would then need that key, and a
thief with a changed program could still sign in the old era.

Found by: the audit of 0.3.0.
