# The registry's log and snapshots

## The problem

The state is 3.5 GB at 10 million names, and yet a bulletin must never wait for bulk work: 8 s without
one stops all delivery. The usual Raft snapshot, a copy of the whole state every few thousand entries,
would rewrite gigabytes to save megabytes of log.

## Snapshots

| Option | Verdict |
|---|---|
| Write out the whole state at each cut | Not built. A fill of 10 million names cuts the log over a hundred times. |
| Keep everything in one redb file and send a read transaction | Not built. Relays need the Merkle log anyway, so each name would be stored twice, and a replica that is slightly behind would be sent all of it. |
| A small ledger, plus a length of the append-only catalogue | Chosen. |

Nearly all of the state is the catalogue, and it only grows. So a snapshot is the tables and the
catalogue's head, and taking one is a sync and one small file. The receiver says how many entries it has
and gets only the rest, each page checked against that head. A backup is the same stream from entry zero.
Founding, restoring and recovering all write a ledger with a new membership, and the other replicas get
it as an ordinary snapshot, so every first start exercises that path.

A received snapshot waits in a file before it is installed. That writes it twice, but a transfer that
breaks off leaves the state untouched.

## The index

The catalogue finds a name by its hash, but cannot list names in order, recall a retired name's content
or find an abort. A redb file does that. Keeping two stores in step through crashes looked like the hard
part, until we made each row hold only the position of the *first* entry about it. Rows then never
change, so the index may be behind the catalogue or ahead of it, and can always be rebuilt.

That holds only for committed entries. The dry run of `registry recover` replays the whole log, and at
first it did so into the real index, where an abort that was never committed would have stayed and made
this replica decide differently from the rest. It now works on a copy.

Copying a catalogue first hashed each entry three times and indexed it on the same thread. Hashing once
and indexing beside the copy took an empty replica with a million names from 7.0 s to 4.0 s, and an
empty edge from 3.5 s to 2.5 s (one run each).

## The log

The log is in redb, with a copy in memory and one thread that syncs batches. Had Raft's own task waited
for each sync, a slow disk would have held up heartbeats and rounds. The copy stays small because the log
is cut every 16 MiB. redb does not check its checksums on ordinary reads, so we ask for a full check when
the log is opened. The index is too large for that: it is rebuilt if it fails to open, and what it says
about a retired name is checked against the catalogue, but rot inside it could still go unseen.

## Reads

A standard linearizable read waits until everything committed is applied, which would put a round behind
each commit of 4,096 names. A bulletin needs only what was *acknowledged*, and that is always applied.
So rounds use openraft's relaxed read, still confirmed by a fresh heartbeat from a majority and never by
a leader lease, which would trust a clock. Each applied entry publishes a new immutable ledger, so the
read takes no lock. At 124,000 names a second, rounds took 1.1 ms at the median and 8 ms at p99, against
1.0 and 1.6 ms when idle.
