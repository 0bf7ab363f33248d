# Transport: TCP for all bulk data

> Overtaken in part: nodes now use [a congestion control of their own](real-players.md) in place of BBR, and a download may
> use [several edges](a-region-is-one-cache.md). Launchers now download by [datagrams](datagram-edge.md) where they can.

## The problem

Release 0.1.0 moved content in its own datagrams, with TCP as a fallback. That choice was measured on
loopback, where the two could not be told apart. On [the rig](../docs/performance/rig.md) the datagrams
gave half of nginx's rate, and 0.15 of it without UDP segmentation offload, which many cards and
virtual machines lack. Every card can segment TCP. [The benchmarks' journal](benchmarks.md) has those
figures.

Part of the gap was our own: a copy and a header for each asker. So we built both transports at their
best, in [experiments/transport](../experiments/transport), before giving up either.

| Option | How it sends |
|---|---|
| Runs over TCP | `sendfile` from a memory file in huge pages |
| Ready-framed datagrams | The same, on a UDP socket for each asker. Headers are stored with the content and covered by its hash, so nobody frames or unframes anything |

The datagrams have no congestion control and no pass, and a lost one costs its whole piece of 259 KB.
The first two flatter them. The last makes them look worse under loss than a real protocol would.

## What each costs a core

One core behind the rig, with its receive work, in MB/s. Sending has the medians of three runs, one of
them on another machine. Other work shared the machines, so compare only within a row.

| The core sends hits | TCP | Datagrams |
|---|--:|--:|
| With UDP offload | 8,390 | 7,189 |
| Without it | 8,607 | 1,238 |
| With offload, and a second core that receives | 13,654 | 10,733 |
| The same behind XDP, under 2.5 million packets/s (one run) | 835 | 555 |

Under that flood the receive core is full and the link loses honest packets, which ruins both.

A core that receives was not always full, so these are milliseconds of a core for each GB, as medians
of three runs. Less is better.

| The core's job | TCP | Datagrams |
|---|--:|--:|
| A relay link: receive, hash and send | 938 | 1,059 |
| The same without UDP offload (one run) | 1,203 | 1,714 |
| A player: receive and hash | 1,014 | 1,033 |

About three fifths of that is the kernel taking in frames of 1,500 bytes, which is the same for both.

## Lossy links

The datagrams of 0.1.0 used 90% of a 300 Mbit/s link with 40 ms and 1% loss, against 77% for its TCP
fallback and 84% for curl on BBR. That was their real advantage, and the reason for the first choice.
[Bad links](../docs/performance/rig.md#one-player-on-a-bad-link) has today's figures and the commands. On the way to them we
tried these, as a percentage of the link: medians of two or three runs on a busy machine.

| Option | 300 Mbit/s, 40 ms, 1% | 15 Mbit/s, 220 ms, 3% |
|---|--:|--:|
| The datagrams of 0.1.0, measured again | 90.8 | 87.4 |
| curl on CUBIC (one short run) | 1.1 | |
| One connection on BBR, automatic send buffer | 78 | 84.5 |
| The same, with 14 round trips requested in place of 6 | 77.5 | 85.2 |
| A second connection where losses are seen, automatic buffer | 87.3 | 79 to 84 |
| The same, with short requests shared out by rate | | 85.2 |
| A second connection, 8 MiB buffer | 91.5 (83.5-91.7) | |
| **One connection, 8 MiB buffer** | 89.5 | 84.3 |

We expected head-of-line blocking in the player to be the limit, and a deeper read-ahead to cure it. It
was the edge's send buffer, as `ss -ti` showed. With a bound on unsent bytes, the kernel wakes the writer
only when a third of the 4 MiB is free, which left about 2.8 MB for a path that needs more after each loss.

The [second connection](../experiments/second-connection) gained one or two points at best, varied more,
and kept the bottleneck's queue full: a median wait of 37 ms and 150 ms, against nearly none. We left it out.

So the first link fell by about a point and the second by three. On a file a ninth the size, TCP took
7.9 s against the datagrams' 6.9 s, so about half of that is the start and the end. The rest is BBR's
steady rate under loss, which a player cannot change.

No one congestion control shares with both rivals. With curl on both sides, BBR left CUBIC 15% behind a
short queue and got 13% behind a long one, two BBR flows got 21% there together, and two CUBIC flows
split as badly as 20 to 76. An edge that guessed its rival and switched might do better. We did not build
one. The datagrams also met two cases of four, but erred against themselves in both others.

## The player's processor

`ridgeline get -o -` of a warm 1 GB file took 0.68 s of processor time (0.67-0.75), against 0.90 s
(0.88-1.14) with the datagrams of 0.1.0. That is three runs each on a busy machine, over loopback with an
MTU of 1,500, so it leaves out a card's receive work.

## Wrong guesses

- We expected datagrams to be cheaper for the sender, since nobody acknowledges them. With offload the
  two are close: TCP pays for acknowledgements, and UDP for a system call every 64 KB.
- We expected a flood to favour datagrams, because a pass can be checked in the driver. The driver can
  check a TCP segment's addresses and sequence numbers as well.
- We took loopback's figures for a card's. It hides the MTU, the offload and who pays for receiving.

## The choice

TCP, for players and for relay links. It is no dearer with offload, and several times cheaper without.
The kernel's congestion control, loss recovery and path discovery replace our own, and one port serves
networks that block UDP.

It costs a round trip for the handshake, and a socket in the kernel for each player. One lost packet
holds up all that is behind it on its connection. Speed on lossy links depends on the edge's kernel
offering BBR.

No real network card was used.
