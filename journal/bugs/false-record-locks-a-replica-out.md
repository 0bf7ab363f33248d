# A stolen replica's false record locked an honest replica out

Overtaken by [seats](../seats.md), which replaced this fix.

**How it showed.** A node followed a stolen replica whose table of members said that an honest replica was expelled, under a higher
serial. With the thief expelled and the node restarted, it still refused that replica's bulletins. A thief that stayed in the true era
did the same with a high sequence number, or with a few false entries in the catalogue. Each needs a changed program.

**Cause.** A node keeps the newest record of each replica across eras, so that an expelled one cannot return by recovering. Those
rows, its mark and its catalogue all rest on the word of a bulletin's signer. If two replicas each list the other as expelled, the node
receives the same bytes whichever is the thief, so no rule in the follower alone can fix it.

**Fix.** The operator's signature on the expulsion, or on the new key, now reaches the node.

- A replica keeps the signed records of replicas from its `seeds.toml`, and from the changes that it makes as the leader. The log is unchanged.
  `overlay expel` repeats the record once the replica has lost its vote, since that one may have been the leader.
- Every node asks its parents and seeds for them in turn (`expulsions.rs`), and stores them. Only records that the table lists are passed on.
- `known-replicas` keeps each signer's rows apart. A signer is *overruled* by a bulletin if the operator has ended its key and that bulletin's
  tables say so too. Its rows then do not count. If they shut out every other replica in good standing, it has lied, and a fresh bulletin may also fall short of the mark.
- That signer is forgotten only when the mark and the catalogue on disk are those of a replica in good standing, so a crash before that repeats the cure.
- The catalogue is emptied only after such a lie, and on proof that it is not the registry's (`obstacle.rs`), so retiring an honest replica empties none. An origin then
  indexes again, as after a restore, and keeps each tree that has no name. Revocations were signed already, and are never dropped.

A statement that a key was *stolen* was weighed, and is not needed. The fear was that an old thief could show the expulsion of an honest replica
that has since been retired. But the node has the signature on the thief's own expulsion, and failing that, the word of each later replica that it has followed.

The first version let any overruled signer void the mark. A tester put every replica back on an old disk and rotated the leader's key, and nodes then followed
a registry that had lost acknowledged names (`an_ordinary_expulsion_makes_no_node_follow_a_registry_that_has_lost_state`). The second took one shut-out replica for proof, which
a lost rotation also gives. An honest replica now passes for a liar only if the lost state ended every other replica's key, and the node has none of those signatures.

The tests found two more faults. A parent that was refused cleared the flag that asks the next for whole tables, so beside a running thief the honest
tables never applied. And [an origin that returned signed no receipts](origin-signs-nothing-after-a-thiefs-era.md).

**Tests.** In `follower/tests/following/usurpers.rs`, `a_thiefs_false_record_of_an_honest_replica_does_not_lock_it_out` and those after it.
`an_expelled_replica_gains_nothing_by_listing_the_honest_one_as_expelled` is the mirror image. On real processes, `tests/cluster/stolen_replicas.rs`.

**Cost.** One handshake for each node every 5 s, and a new request of level 2, so a node returns only through upgraded parents.

**What is left.**

- A thief that makes up a sequence number or entries in the true era, and does not shut out all the others, leaves its nodes refusing the registry as one that has lost state
  (`a_node_returns_from_a_thief_that_made_up_only_entries`, expected to fail). They receive the same bytes as if it had, and an honest replica had then been
  expelled. Only the operator knows which, and says so by `registry recover --force`, which frees every node.
- Take a thief whose expulsion the node knows only as a row, because 0.3.0 made it and no replica has had it in its seeds or from `overlay sync`. If
  every replica that the node has followed since is then expelled while it is away, that thief can show their expulsions. The node is then one that
  [missed an expulsion](former-replica-takes-over-the-relays.md).
- Nothing undoes what a thief did while it was followed: trees that its false retires deleted, or live names that its false compaction hid. A relay's
  `catalogue` folder must then be deleted. A node that the thief misled while it ran 0.3.0 has not noted who signed, so its file
  `follower` must be deleted. Replicas that lie are outside the promises.

Found by: a review of the fix.
