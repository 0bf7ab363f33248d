# Several origin groups for a publisher

**The problem.** Every origin of a publisher's group keeps all of its trees, so its bytes had to fit one machine. A million replays a day
fill 100 TB in four days.

Cores, origins and the registry must all agree on which group has a name. An origin that takes a live name for another group's deletes
its trees. Bindings cannot get a field, since launchers of 0.3.1 hash them. So the answer must follow from the binding and the tables.

| A name's group follows from | Gains | Costs | Chosen |
|---|---|---|---|
| Its key | A publisher can choose the group with room, and signing again could move a name | Every game server needs a new key for each new group. Rotations and the undoing of a theft must keep each name's group, or they move petabytes. A thief could move names too | No |
| Its position in the catalogue | No keys, and no rule for names | One group takes all uploads at a time, and signing again changes the position | No |
| Whoever has the bytes | No record at all | An empty origin cannot tell a lost tree from another group's | No |
| Its name, by the operator's list of folders | Keys, rotations, thefts and purges need no new rule. All groups take uploads at once | The groups of a folder are fixed while it has names | Yes |

The last was built first. The list is part of the account, which the operator signs and every node has. The registry's one new rule is that a
change may touch only folders with no live or held name, as it already required of a publisher that changes its group. So a name's group is
constant from its receipts to the end of its hold, and the argument for durability is unchanged. A commit must lie in one group, and the
library splits a call of loose files to match.

**Room.** Each name is in exactly one group, so three groups hold three times as much, less the unevenness of the hash. That is about 0.1% for a
million equal files (calculated).

That left a full group failing its share, and no way to empty one. Spread folders remain for an operator who wants to choose. The rest is the pool.

## The pool: each upload chooses

| Who | How it knows a name's group |
|---|---|
| The publisher of a new name | It tries groups in turn. The root of the first tree draws the first, and an origin refuses before any byte is sent if it lacks room |
| The registry | From the receipts. It keeps nothing for each name, and puts an `Entry::Placed` before the bindings |
| An origin | From that entry. Origins read every entry, so a compaction may drop it for everyone else. An undo says "where it was", and each origin knows whether that is here |
| A core | It draws the same first group, asks one origin of each other group after a miss, and remembers the answer |
| A publisher that signs again, mends or copies | It asks the groups' indexes. Having a copy would prove nothing, since an abandoned upload leaves one too |

A wrong guess costs a core one round trip for each group. Nothing that deletes rests on a guess. Relays of 0.3.1 cannot decode the new entry, but they
cannot decode such an account either.

| Also considered | Why not |
|---|---|
| Hash names over all groups, and rebalance when one is added | A full group has no room until its share has moved, and replays that expire anyway would be copied |
| An entry after each binding, which cores read | Every edge would keep it for as long as the name |
| A tag ground into the root's signature | Bindings from before the pool have random tags |

## Emptying a group

The account names an heir. Its origins index the catalogue again with the old group's names as their own, and repair copies the trees. Three rules keep that safe:

- The old group deletes nothing on the account's word. It asks the heir's origins itself, so an offline root key cannot remove it too early.
- An heir's index keeps the handover, so a restore that forgets it deletes nothing. `registry redo` then puts it back.
- A group that is being emptied still takes names that are signed again, or a revocation would keep them offline until the copying ended.

Indexing again reuses what a restore does, and needs no new change in the registry. Its price grows with the catalogue, and it rewrites all rows in one commit.
Entries that list the names to take over would avoid both.

## Not built

- **Quotas of bytes are per group,** since only origins know shared bytes, and each knows its own group's.
- Groups get equal shares until one is full, whatever their disks.
- In a spread folder, a batch of small calls fails as a whole if one of its groups is down, though the others' names are committed.
- The simulation has one group. `lab check replays` has three.
