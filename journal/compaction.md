# Compacting the catalogue

Origins now compact too, and replicas compress: see [old history](old-history.md).

## The problem

Fifty nightlies of an 18,600-file game added 240 MB to every node, retiring them added 115 MB more, and a
new edge then took 12 s to start. Released launchers check each binding against the catalogue's root, and
undo and channels' logs name entries by number, so neither could change.

## The options

Only the last was built. The others each break one of those needs, or safety.

| Option | Verdict |
|---|---|
| A new log of the live entries, in a new era | Every number changes, and every relay and origin starts again at once |
| A sorted tree of live names beside the log | It could prove absence, but launchers still need the log's paths, and each publish rehashes on 600 relays |
| Hashes for dead subtrees, as the parent chooses | The root still matches when a live name or a retire is hashed away |
| Gaps agreed in Raft's log | Needs a scan inside the state machine, for a fact that needs no order |
| **Gaps that any replica signs** | Replicas do not lie, and a dead entry stays dead, so two replicas' gaps need not be equal |

The files stay append-only. A gap is stored as its few complete subtrees, and one formula finds any node
with or without gaps. Punching holes in the old files would have been less code, but leaves them 13 GB
long after 3,000 nightlies. A relay rewrites its copy by asking itself for the same pages that a new relay
asks its parent for, so there is one way to fill a catalogue.

Idle entries, such as dates between replays, stay if there are fewer than 16 in a row, or live video would
make a gap every second. An overtaken binding never stays, since the retire after it may go.

## What it took away

An edge could prove a retire, and that beat a liar's old binding. With the retire dropped it cannot, and
it cannot find a position from a name's hash. Keeping retires would keep the growth. So the gaps are a
Merkle tree too, and a player who hears "not found" and then a binding asks the first edge about that
position.

## What the simulation found

- An edge that fell behind waited on the oldest compaction that it had heard of, while its parents had
  dropped its next entries. It stayed stuck in 17 of 60 runs. It now begins again from the latest after
  10 s without a page. Reading that code also showed that relays asked only
  one parent for compactions, which a liar could withhold. They now ask all in turn.
- The first checker was wrong, and failed 22 of 24 runs: a relay may know of a gap that is ahead of its own
  entries. That showed a real race, in which such a proof could have hidden a name that was signed again, so
  a player takes a gap only under a bulletin that is at least as late.

## What a review found

A scan took the index as it was at each moment, and signed the size at its end. A slow replica could so sign a
later size with fewer gaps than a quick one. A core that had dropped the quick one's entries then offered the
slow one's compaction to new edges, and could not fill them until the next. Refusing a compaction that lacks
known gaps would only move the fault to whoever heard the other first. Signing only undisturbed scans would
starve under steady retires. So a scan now judges every entry as of the size at its start, and asks the
replica's history of a name that has changed since.

A second review found that an idle run could keep a name's old hold after the later entries had gone. An edge
proved that hold, so the player never asked about the gap, and a liar's later binding won. Now every overtaken
entry goes.

## Edges of 0.2

They know no gaps, so one that missed a compaction was stuck under upgraded cores, and served retired names.
Compacting only once every member is upgraded needs the registry to know each edge's version, and one dead edge
would stop it for good. Refusing such an edge its lease is safe, but is an outage. So a core fetches the dropped
entries from a replica for it, one page at a time.
