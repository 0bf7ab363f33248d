# An expelled replica, or a replica's old key, took over the relays

**How it showed.** Whoever had such a replica's folder ran `registry recover --force`. Relays that asked it once followed it
for good: they served a revoked key, gave 404 for live names, and said `ok`.

**Cause.** A bulletin's signer was checked only against the tables of the bulletin's own era, and a recovery begins a new one.

**Fix.** A node keeps the newest record of each replica that it has heard of, and checks every signer against it in any era.
Records, not ids, so that a replaced key is refused too. They are synced as soon as they change, in the new file
`known-replicas`, which version 0.3.0 ignores.

A node that was away, or has an empty disk, has not heard of the change. So one with no lease asks each of its other parents,
for up to 3 s, before it follows a new era (`doubt.rs`).

**Tests.** In `follower/tests/following/memory.rs`: `an_expelled_replica_is_followed_in_no_era` and
`a_replicas_old_key_is_followed_in_no_era`, which also crash the node and restore the registry to before the change, and
`a_node_that_missed_an_expulsion_asks_the_others_before_it_follows_a_recovery`.

**Cost.** A backup must be restored on a replica in good standing, with its current key. After a restore, each tier with a silent
parent returns up to 3 s later.

**Still open.** If no honest parent answers in that time, the node cannot tell the thief from the operator, and stays in the thief's
era: `a_node_that_could_ask_only_an_expelled_replica_returns_to_the_true_registry` is expected to fail. A full cure needs the root
key's signature on each new era, or a way back from an era whose signer turns out to be expelled.
