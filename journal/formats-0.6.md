# The formats of 0.6

## The problem

A launch, a faster edge, recovery by replay, cheaper uploads and mirrors each need something new on a link or on a disk. If each took a
level or a migration of its own, an overlay would pass through mixes of versions that no test has run. So all of them share one level
of each kind, and one migration. [The formats of 0.4](formats-0.4.md) gave the ledger its sections and its log of facts, and those
still have room for everything here.

## The levels

| What | 0.5 | 0.6 | How it is agreed |
|---|--:|--:|---|
| Control links | 4 | 5 | For each link, by ALPN. A peer below level 4 is refused, with the reason |
| The registry's rules | 3 | 4 | The leader logs `Raise(4)` once every replica has linked at level 5 |
| The data port | 2 | 3 | By the note after the hello |
| The file `ledger`, and images | 5 | 5 | Unchanged: what is new is a section |

That `Raise` is the one migration of the registry. It rewrites nothing. Until it is logged, a replica can go back to 0.5.

Until 0.6 is released, its levels are open. Whatever is added belongs to them, by these rules:

- A new variant goes at the end of its enum, and a new field at the end of its message. Neither is sent on an older link.
- A new `Change` or `Query` gives 5 as its `level`. The client then does not send it to an older replica, and the leader refuses the
  change until the rules are raised.
- A command of 0.5 cannot decode a new `Refusal`. So a request that 0.5 can send gets only refusals that 0.5 knows.
- A rule that decides otherwise than before asks for level 4 of the ledger, since stored logs are replayed.
- The catalogue's entries, the tables' rows, bulletins, certificates and seatings do not change. Launchers and relays of 0.5 decode them.
- A stored file takes its next format number once, and its reader keeps reading the earlier ones.

## Where each thing goes

| Need | Where |
|---|---|
| The running hash of the log | A section, from level 4 on |
| Origins' copies of the log | A replica's link to an origin with the purpose `Raft`, which an older origin just closes, and a folder there. The seats' signatures on a point of the log travel only there, so no bulletin grows |
| What a core has heard, for a recovery | A replica's link to it with the purpose `Raft`, which an older core just closes |
| A change that waits for those copies | A new want between witnesses. On an older link it is sent as the old one |
| Whether a copy is whole | An empty file beside its folder. The stamps in a witness's `head` show whether 0.5 has run since |
| Publishes of any size, whole or not at all | A `Change` that stages a commit, which is kept as facts, and the leader's steps that bind or drop those. A section holds the open uploads. The catalogue gets ordinary bindings |
| A commit with a stream's pieces and moves | A `Change` and a `Step` with a commit and its terms, whose statement names the move. They apply the existing rules in one draft |
| Uploads that origins rebuild and pass on | The upload requests `Build`, with a recipe, and `Pull`, which an origin serves by the fetches of repair. Receipts and stored trees do not change |
| Long lists of names | Squeezed frames, on links to the registry and uploads. Each hop decides by its own level |
| What a restore casts doubt on | A mark in the origin's index. One table of 0.5 goes, and finding it shows that 0.5 has run |
| A full table of a key's links | A new reply that names a wait. An older client is held in the queue instead |
| Signed mirrors | A `Change` with the root key's order, and a section. Those in force are [a row of the table of keys](mirrors-record.md) that 0.5 decodes, passes on and proves |
| Runs for mirrors | [Paths](mirror-addresses.md) under `/.ridgeline/runs/` on an edge's HTTP ports, whose bodies are the frames of level 0. An edge of 0.5 answers 404. Caches keep them, so another body needs another path |
| "Busy" with a wait | A notice of kind 6, by datagram and on a stream. A player of 0.5 skips it |
| Relay links by datagrams | The data port's level 3. A child uses them only with a parent that has stated it |
| A release's game and reclaimed files | Optional parts under `RELEASE/.ridgeline/`, each with a format byte. Older launchers never ask for them. Manifests and deltas do not change |
| An install's marks | `.ridgeline/marks`, beside `.ridgeline/once`, which keeps its format |
| Releases in the signing record | A tag and a mark, in two cells that 0.5 takes for fingerprints. Their vouchers are ordinary names |
| A file of what may be another game | A new owner, only in an unfinished record. A launcher of 0.5 takes that record for damaged, and keeps all that it replaces |
| What a hotfix keeps for a preload | A new note in the preload's file. A launcher of 0.5 skips a note that it cannot decode |
| The disk cache | Its records stay. A finished file gains a closing list of their headers, which 0.5 cuts off as a torn tail. Files of another layout take a new magic |

## What went

Nothing serves programs from before 0.5 any more: accounts cut down for older commands, the nearest refusal that they could read, the
wait after a fence, the query of a whole log, a round's wait for one more origin's word, and the checks of nodes' versions before a switch of seats.
A node that is too old now cannot link at all, so it cannot be in an overlay that switches.

Two larger parts stay. Stored logs need the rules of levels 0 to 2. And an overlay that was founded before 0.4 may still run without seats.

| Option | Why not |
|---|---|
| A level for each feature | With five features there are 32 mixes of two nodes, and only the two ends would ever be released |
| The log's hash in the bulletin | One signature would cover both. But every launcher checks that signature, over bytes that it must be able to decode |
| Dropping the old name from ALPN | An older peer would see only a failed handshake, and no log would name it |
