# One way to read

> Overtaken in part: what was still read twice was [a miscounted lead](batched-reads.md#each-byte-once).

## The problem

Slow players by datagram had their bytes read from disk several times: the disk delivered 169-231% of what was sent, where HTTP needed 46%.
Streams and datagrams each had a cursor and a read-ahead of their own, and only the streams' had been made to work with little memory.

## Each change

The figures are the bytes read from disk for 100 that were sent, in the row "from disk" of
`ridgeline lab relay crowd --players 450 --line-rate 1-5 --workers 1 --memory-mib N --relay-program BUILD`. The content is six times the memory, and read
evenly, so reading each miss once gives 85 to 90. Each is one run on a busy host, and each row adds to those above it. All but the first are debug builds.

| Build | 96 MiB | 192 MiB | 384 MiB | % of the lines at 96 MiB |
|---|--:|--:|--:|--:|
| 0.5.0 | 740 | 352 | 382 | 62 |
| A piece that is owed to a reader stays for up to 4 s, in up to two thirds of the cache | 295 | | | 92 |
| One read-ahead, which counts hits in its distance from the player | 288 | | | 93 |
| A slow player's pieces and lead shrink as the cache turns over faster | 155 | 131 | | 96 |
| Reading an evicted piece again does not reset that distance | 134 | 114-116 | | 92 |
| A few late pieces are moved, and the block with the fewest unsent *bytes* goes | 157 | 145 | | 81 |
| The block with the smallest unsent *share* goes | | 130 | | |
| Pieces are sized by the blocks that framed runs leave, and a quarter smaller | 149 | 108 | 90 | 96 |

So bytes are read about once with 0.85 MiB for each player, which is a little less than `target/library` has. With less memory the goal is missed.
Moving late pieces showed **no gain** in these runs, and may have cost. It stays because one stalled player would otherwise keep a block for 4 s, which a unit
test shows. It also brought a livelock: an owed piece of a few bytes was counted by its length and its block by its room, so it was moved for ever.

- **Room alone is not enough.** 450 players with 128 to 256 KiB ahead need more than 96 MiB has. A block lasts as long as the slowest piece in it, so
  pieces must be of equal *time*, and not of equal size.
- **A miss must not be taken for proof that nothing is ahead.** Each evicted piece then let the read-ahead go a piece further, which evicted more.
- **The fewest unsent bytes** are in the block that has just been opened, so that one always went.
- **Moved pieces need blocks of their own.** Among new ones, they kept those too.

The runs of the row with the fewest bytes had a full core, on a host that was busier still. Two downloads failed in the one at 192 MiB, and none in any other.

Some of what is still read twice is repairs. They come a round trip after their piece was sent, and a short cache has let it go by then. Each reads one
segment, which was about 4% of all that was sent. The rest is probably the slowest players' pieces, which are never under 32 KiB, and new players' flying start.

## The shape

`ReadAhead` holds what an asker wants and has the one rule for opening a miss. A transport is an `Outlet`: it says what the asker may have, and how much
it could use with no allowance. `Reading` is the only cursor.

A stream sends from the readings that it opened. We tried on paper to have datagrams do so too, and dropped it: asks come in any order, an intent may be
lost or late, and each case left a reading open for good. So they keep a reading only while it is being filled, and cut bursts from what memory has.

A popular run is still held twice while players of both kinds read it. Serving streams from frames would cost them a copy of every byte.

## Debtors

A piece that is being filled keeps its whole block of 2 MiB. One short piece in each block could keep the whole cache waiting.

| Option | Verdict |
|---|---|
| A few permits for debtors' fetches | A permit goes to a reading that is polled only when its socket has room, so bots that stall would keep them all |
| Debtors' pieces lie together, and only a sixteenth of the blocks may be waiting | Chosen. They keep only what they fill, and wait in a line that is no sign of overload |

## A look-up that is a round ahead

A launcher's bulletin comes from one edge, and a second edge confirms what is absent. Beside a busy publisher the second is behind, and refused. These
are update checks at 12 edges with rounds of 150 ms, 200 in each case, on a busy host: the p99 in seconds, and the links that each opened.

| The other publisher, each second | Refusing | Holding asks for entries | Holding asks for rows too |
|---|--:|--:|--:|
| Nothing | 0.59; 2.0 | 0.57; 2.0 | 0.59; 2.0 |
| 70 publishes | 0.95; 3.0 | 0.92; 2.0 | 0.89; 2.0 |
| 5 moves | 2.0; 3.7 | 3.1; 2.0 | 2.6; 2.1 |
| 35 publishes and 20 moves | 4.8; 4.8 | 4.3; 2.0 | 5.8; 2.2 |

Holding asks for entries ends every "busy" and the extra links, and was kept. It does not shorten the tail. Holding asks for rows was dropped: the edge's next
round has a still later table of channels, so it never sees the one that was named.

The cure is for one edge to prove that a row is absent, by its two neighbours. But a leaf is the hash of a whole row, so that would show any player the
releases of other publishers' channels. It needs leaves that commit to the key apart, or a second edge that is asked under its own bulletin.
