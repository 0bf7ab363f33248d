# An expelled replica, or a replica's old key, took over the relays

**How it showed.** Whoever had such a replica's folder ran `registry recover --force`. Relays that asked it once followed it
for good: they served a revoked key, gave 404 for live names, and said `ok`.

**Cause.** A bulletin's signer was checked only against the tables of the bulletin's own era, and a recovery begins a new one.

**Fix.** A node keeps the newest record of each replica that it has heard of, and checks every signer against it in any era.
Records, not ids, so that a replaced key is refused too. They are synced as soon as they change, in the new file
`known-replicas`, which version 0.3.0 ignores.

**Tests.** `an_expelled_replica_is_followed_in_no_era` and `a_replicas_old_key_is_followed_in_no_era`, in
`follower/tests/following/memory.rs`. Each also crashes the node, and restores the registry to before the change.

**Cost.** A backup must be restored on a replica in good standing, with its current key. A node that has never heard of the
expulsion, because it was away or has an empty disk, cannot apply the rule.
