# Replication: receipts from a majority, then one commit

> Overtaken in part: [what a receipt promises](receipts.md) has grown, and a retired name is [held](undoing.md) first.

## The problem

An acknowledged segment must outlive any minority of origins, including ones that come back with an
empty or an old disk. Two publishes of different bytes must not both win a name. What failed uploads
leave behind must be deleted, and a deletion must never hit an upload that goes on to commit.

## Who orders what

| Option | Why not, or why |
|---|---|
| A Raft group of origins | Every payload goes through a leader and a log. It is a second consensus group to operate, with the same trouble over old disks that the registry has. Not built. |
| A chain: the publisher sends one copy and origins forward it | A third of the publisher's upload, but a slow or dead link stalls the chain until it is formed again. Not built. |
| **The publisher sends to every origin, and the registry commits on receipts** | Trees never change and are named by their root, so origins have nothing to order. The one decision, who gets the name, is already the registry's. |

The price is that a publisher uploads three copies. On a 100 Mbit/s office line a 2 GB patch takes
8 minutes, not under 3 (calculated). Forwarding would be the first thing to add for such publishers.

Each origin has its own reader of the source file. One reader feeding three queues would read less,
but the slowest origin would then set the pace or the queues would grow. With separate readers the
publisher holds 4 MiB for each origin, and the extra reads come from the page cache unless an origin
lags far behind.

## Repair follows the catalogue

The usual answer is for replicas to compare lists of what they have. Here the catalogue already is
the list of what each should have, and it is checked against the registry's bulletins. So an origin
counts the live names of each tree, and fetches the trees that have names and no good copy.
Downtime, a new disk, an old disk, a new member and bit rot are then one state with one remedy, and
an origin can never learn a retired tree back from a stale peer.

The index's place in the catalogue is a size and a root, not a size and the registry's era. With the
era, there is a moment after a restore when the bulletin is new and the local catalogue is still the
old one. A root checks itself.

## Deleting without racing a commit

A time limit is not enough. A publisher can hold receipts and pause, and "receipts last 30 s" is
measured on a leader's clock that an origin cannot see. So each upload pins the trees that it
touches, and a tree goes only after the catalogue shows every such upload aborted. The catalogue
orders the abort against the commit, and the clock only decides when to ask.

A commit does not release its pin. Two uploads of the same file share trees, and a binding does not
say which of them made it: if the first commits and is retired while the second holds receipts, the
tree must stay. So a retire also aborts the old uploads, at one catalogue entry each.

`a_commit_that_races_the_collector_either_fails_or_keeps_its_bytes` spreads 30 commits across the
moment of the abort.

## Wrong guesses

- **That a few requests in flight would do.** The first protocol allowed six, enough for 16 MiB
  trees. It would have held one-file trees to six a sync, so the bound is now memory, and thousands
  of small trees share a sync.
- **That an origin could judge a quota from its last bulletin.** A publish straight after a raised
  quota or a retire was refused for up to half a second. An origin now catches up before it refuses.
- **That a published name needs nothing sent.** That left no way to mend a tree that every origin
  had lost, short of a retire that a channel forbids. A repeated publish now offers its trees.

## Does the test notice?

Killing a process keeps the page cache, so it says nothing about syncs. On machines whose power
could be cut, no acknowledged publish was lost. The same load on a build with the pack's `fdatasync`
removed lost three quarters in one cut, so the test can tell. The runs are in
[the figures](../docs/performance/publishing.md#power-loss).
