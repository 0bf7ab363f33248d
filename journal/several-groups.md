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

Only the last was built. The list is part of the account, which the operator signs and every node has. The registry's one new rule is that a
change may touch only folders with no live or held name, as it already required of a publisher that changes its group. So a name's group is
constant from its receipts to the end of its hold, and the argument for durability is unchanged. A commit must lie in one group, and the
library splits a call of loose files to match.

**Room.** Each name is in exactly one group, so three groups hold three times as much, less the unevenness of the hash. That is about 0.1% for a
million equal files (calculated).

## Not built

- **Uploads do not go where there is room.** The operator gives the next folder's shares. Replays expire, so that is enough for them.
- **Lasting names cannot be moved.** A folder could have an old and a new list for a time. Origins of both would index its names, repair would
  cross groups, and the old list would go once a majority of each new group is whole. A restore to before the move would then point at
  deleted copies, so the old group must keep them for the hold's time.
- **Quotas of bytes are per group,** since only origins know shared bytes, and each knows its own group's.
- A batch of small calls fails as a whole if one of its groups is down, though the others' names are committed.
- The checker and the simulation run no spread folder yet.
