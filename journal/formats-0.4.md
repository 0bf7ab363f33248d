# The formats of 0.4

## The problem

The registry of 0.3.1 stored bindings and nothing about the publishes that made them. Commands worked out a release's files from
prefixes and positions, and six kinds of fact were stored as moves of channels that do not exist, which used up history and went to
every relay. About 55 of the notes in `bugs/` come from that. Several other changes needed new stored state at the same time, and
each could have cost a migration of its own.

Two limits shaped the answer. Relays of 0.3.1 cannot decode a new kind of catalogue entry. And a replica's memory must not grow with
the names, of which there may be 50 million.

## The levels

| What | 0.3.1 | 0.4 | How it is agreed |
|---|--:|--:|---|
| Control links | 2 | 3 | For each link, by ALPN |
| The data port | 1 | 2 | By a note after the hello. An edge of level 2 also answers [datagrams](../docs/reference/protocol.md#datagrams), and an older one is silent |
| The registry's rules | 1 | 2 | The leader logs `Raise(2)` once every replica has linked at level 3 |
| The file `ledger`, and images | 4 | 5 | Written from that entry on. Until then a replica can go back to 0.3.1 |

Every `Change` from `Publish` on, and every `Query` from `Records` on, is of level 3 by its position. The client refuses to send it
on an older link, and the leader refuses such a change until the rules are raised. Both say `NotUpgraded`.

## Three places for state

| Place | For | To add to it |
|---|---|---|
| The catalogue | What relays and players need | Nothing may be added while 0.3.1 is supported |
| `Sections` of the ledger | Small, bounded, present state. It is in memory, and is cloned and hashed for each entry | A field and a `Section` variant. A missing section is the default, and an empty one is not written |
| The log of facts | What grows with use. It is on disk, and only on replicas | An `Event` variant, and a `Topic` if it is looked up by name |

The log of facts is a second Merkle log with the catalogue's code. So it gets checked reads, compression, truncation after a crash
and verified pages in images, and its head in the ledger lets replicas compare it. `names.redb` indexes both, and can still be rebuilt.

Once a version is released, a new variant needs a new level of the rules, since every replica must be able to apply it. That is a
number and a `Raise`, and no stored byte changes.

| Option for the records | Why not |
|---|---|
| A new catalogue entry | Relays of 0.3.1 would stop. Every edge would also store what it never reads |
| In the ledger | A million publishes a day would be in memory, and in every save |
| Tables of their own in redb | They would be the only copy. The index's rebuild, its running ahead after a crash, images and the comparison of replicas would each need a second design |

## The record of a publish

Each commit logs one fact: the publish's id, the key and the time, the publisher's statement, and the range of catalogue entries that
it appended. So a record costs the same for 1 name as for 4,096. Names that were bound already are *listed*, as ranges of the
positions of their first bindings. The registry works out both sets from its own state, and reads no manifest.

The id is a hash of the upload's id and the key, so no other key can add to a record. A release's files are those of the publish that
first bound its manifest. What is listed later does not count, or a thief could attach the owner's names to the owner's release.

A commit with no statement, as 0.3.1 sends, gets the same fact without one. What it bound is still exact. Names that were under the
release before are *in doubt*.

## The migration

Bindings from before level 2 have no fact. Their records are derived when they are read, from a part of the catalogue that can never
change: the key from the first binding, the time from the dates that 0.3 logged, and the secrecy from the release's parts. A file is
the release's own if it shares the manifest's tree, which is the only proof that the catalogue holds. Other earlier names under the
release are in doubt.

| Option | Why not |
|---|---|
| Write a fact for every old commit, in the entry that raises the level | It reads the whole catalogue while nothing else can be applied, revocations included. At 2 µs a name that is 100 s for 50 million (calculated) |
| The same in steps | Every rule would need a second answer for the time in between, and again after each restore of an old backup |
| Count a file as the release's own if it fits the order in which a publish binds | A large neighbour that sorts first and was published just before fits too. It would then be deleted on a guess |

At level 2 no dates are logged. A command of 0.3.1 would then take every later name for an old one, and could delete it. So the leader
refuses to show the dates to a link of level 2.

The index gains a table of deltas by their base and of moves by their target. The first start of 0.4 fills it in one pass over the catalogue.

## Where the rest goes

| Need | Where |
|---|---|
| The seats' signed configuration | A section, an `Action` that offers it, and a query |
| The author's evidence for a logged change | An `Action` that carries the signed record. What must outlive the log is also a fact |
| A folder's secrecy | The statement, and a `Topic` for secret publishes |
| Changes of expiries | A fact for each, filed under the folder |
| Room for a commit | A field of `Terms`, checked by the commit's rule |

These are not built. None needs a migration:

| Later | Where |
|---|---|
| Several groups of origins for a publisher | [Built otherwise](several-groups.md). The plan was: an operator's signed record that gives a key its group, in a section. A key without one has the account's group. Cores and origins need it too, so it is sent on links of the level that adds it. Bindings already name their key, and do not change |
| A commit that carries a channel's move | A `Change` and a `Step` with a commit, its terms and a `Move`, which apply the two existing rules in one draft. The statement already has the channel's position |
| Witnesses | A second list that the root key signs with the seats, in its own section. What a witness keeps is its own file, and no part of the ledger |
