# Shares and scouts

It overtakes what [a hand of edges](a-hand-of-edges.md) does among full edges, and keeps the hand and its trials elsewhere.

## The problem

With the hand, a calm launch still ended behind nginx, and two shapes missed 1.25 times their limit by far. Players' logs and the
bytes on each link showed these causes.

| Shape | Last over limit | Cause |
|---|--:|---|
| Calm | 1.14 | A trial of 0.6 s sees three to eight of a full edge's turns, so its verdict was mostly chance. Each also cost bytes twice |
| One region | 2.0 | A scout learned only whether an edge abroad was full. Once each had two guests, all others stayed at home on 2.4 Mbit/s, and their scouts' pauses grew to a minute. Abroad was under a third used from 70 s on, while home had 50 s to go |
| The same | | A survey's link asks nothing, so by datagrams it never counted as greeted. Both edges of a region then "failed", and it was dark for the first 10 s |
| No `uplink_mbit` | 1.4-1.5 | The edge sent whatever was asked, and the kernel's queue dropped whole bursts. Players took that queue for rivals on their own lines, pressed harder, timed out and moved to TCP. In one launch 554 sessions fell silent, and 14% of the bytes came twice |

The guess that cold guests lost their trials was wrong: 7 of 400 did.

## The rules

[The client](../docs/internals/client.md#in-a-crowd) has the details.

- **A full edge states its share,** in seven spare bits of its advice: what it sends, over the players that it has served in the last 0.8 s.
  Players compare those, at home and abroad, and spend bytes only on an edge that offers more. An edge that brings under 70% of its offer is
  worth what it brought. Keeping quiet already claims the whole line, so a lie wins no turn that silence would not. A player counts
  towards the share once for each 32 KB, since a thousand idle sessions could otherwise talk an edge's offer down.
- **About half of a crowd go first,** on two edges. The others catch up afterwards, which takes a line of four shares. So slower lines
  always go first, and three in ten of the rest by lot.
- **An edge with no rate learns it** from the bytes that wait in its own socket for the card. It believes a rate only if sending less
  has emptied that queue. Otherwise somebody else fills the card, and yielding would give them all of it.
- **An ask can be cut** at the last segment that has been requested, so a move costs no bytes. An ask that follows another of its run has no proof.
- **A small uplink's pace may fall two turns behind,** where it was 3 ms. A worker that woke late had lost that time for good.

## Who goes first

| Option | Verdict |
|---|---|
| The edge favours who came first, or who is nearly done | Bots that never stop, or lie, would be first for ever |
| Players ask to be served last, and the edge obliges | What they yield goes to bots too |
| The edge takes a whole download as one packet of its fair queue | Fair in the long run, and the largest gain in theory. But a player could borrow anew at each edge, and shares would say nothing. Not built |
| **Some players take a second edge** | Chosen. No edge changes its order, and bots could always take any number. It costs edges 1.7 times the sessions |

These are the simulation's three regions of 20 edges, with one seed and a limit of 64 s. Each cell has the mean, half, 90% and the last.

| Who goes first | Lines of 10, 20 and 40 Mbit/s | 10 to 50, evenly | 42 to 100, on edges of 200 | All in one region |
|---|--:|--:|--:|--:|
| Nobody | 62.2; 63.1; 67.3; 72.5 | 61.0; 62.4; 65.5; 70.1 | 61.1; 62.4; 64.1; 65.2 | 61.6; 60.9; 73.8; 77.9 |
| Everybody | 63.1; 63.5; 66.3; 71.6 | 62.1; 62.6; 65.7; 67.8 | 61.3; 62.4; 64.2; 64.9 | 63.0; 63.6; 71.0; 77.1 |
| **Under four shares, and 30%** | 57.8; 56.4; 66.0; 69.1 | 55.9; 56.5; 65.3; 68.3 | 55.6; 60.5; 64.3; 65.2 | 60.6; 60.5; 69.2; 75.9 |
| Under six, and 30% | 60.0; 59.7; 66.4; 71.9 | 56.4; 54.6; 65.2; 67.8 | 55.1; 59.1; 64.1; 65.1 | 61.1; 60.9; 70.6; 75.1 |
| Under five, and 50% | 59.2; 58.2; 66.9; 71.1 | 56.9; 55.2; 65.3; 68.5 | 55.1; 52.9; 64.1; 65.2 | 61.2; 61.6; 70.0; 76.9 |

So the gain comes from the inequality, and not from the second edge. With three shares, the slowest lines fell on either side of the rule,
and the last in one region took 82 s. Scouts every 0.25 s, with half the back-off, opened 46 links a download in place of 28, and gained nothing.

At full size, players of 10 Mbit/s at first lost their place. A repair releases all that has waited behind it, and that burst passed for
a faster line. A line's capacity now grows only by bytes that have arrived on the wire.

## On real processes

[The launch's page](../docs/performance/launch.md#on-one-machine) has the table. The last player over the limit went from 1.14 to 1.10-1.14 when
calm, from 2.0 to 1.18-1.22 in one region, from 1.4 to 1.10-1.12 with no `uplink_mbit`, and from 1.3 to 1.15 with a real patch.

With 600 members, most fresh installs took over 3 s to their first half megabyte, which did not show with 25 edges. Each page of the table
of members was given room for the longest record, and brought a fraction of that. The pace took that for the line's rate, and fell with
every page. Now a record's request never lowers it. On a simulated line, the first 4 s went from 3-10% of the line to over 85%.

One thing is left unexplained: a few downloads by datagram stall for 7 to 14 s while bytes still arrive.

## Leaving an edge whose link is filled

Such an edge sends a little and never says that it is full. With a tenth of the edges so, the simulation's p99 delay should stay under twice that of peace.
It was 1.98 times with the test's seed, and the last fixes above made it 2.10. Eight seeds show that it never held in general, so it is now an open bug.

| Tried | Seed 1 | Eight seeds |
|---|--:|--:|
| Nothing | 2.10 | 1.67-3.90 |
| A scout leaves at once when an edge breaks its word | 2.27 | 1.64-4.45 |
| A trial begins then, with no scout | 2.10 | 1.67-3.90 |
| Such a trial takes one sample in place of two | 2.01 | 1.62-3.92 |

None was kept. So the pause before a scout is not where the time goes.

## Beside the launch

- **An edge whose table is behind answers under its own bulletin.** Blaming the edge, as first proposed, would have cured only the one that
  is cut off. Beside a busy publisher every edge is a little behind, so the same rule took an update check's p99 from 3-5 s to 0.8 s.
- **A fast download dozes between batches of datagrams.** At 1 Gbit/s that costs 2.55 to 2.60 processor s/GB, where it was 3.1 to 3.3.
- **Patience follows the line.** Deadlines stretch with how slowly bytes have lately come. By TCP at 64 kbit/s that took a download from
  137 s to 68-72 s, where the line needs 66. By datagrams that line still drowns in repeated hellos and welcomes. Taking a repeated welcome
  for a sign of life did not help.
