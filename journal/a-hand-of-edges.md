# A hand of edges

It overtakes the rules for load in [a region is one cache](a-region-is-one-cache.md), and keeps that entry's regions and stripes.
Among full edges it is overtaken by [shares and scouts](shares-and-scouts.md).

## The problem

With 550 edges and 3,300 launchers on real machines, a launch took 2.1 times the least that its links allow. Each player's rules were
right for one player and wrong for a crowd:

- A slow player gave up its region for the next, which was as full. Over half of all bytes came from abroad, and uplinks were 62% used.
- All players began on the same edge, and looked ever further down its ranking. A player greeted 38 edges.
- A second edge always doubles a player's share of a crowd, so everyone took three or four. That halves an edge's bursts.

## The rule

A player has a hand of six edges at home and uses the first. While its line has room it tries the next for about a second, and the slower
goes to the back. Six random choices for each player balance a region almost evenly, and repeating the trials finds the edges whose players
have finished, which ends the tail. [The client](../docs/internals/client.md#choosing-an-edge) has the details.

Edges say three things, and each can only send players away: that they are full, how long they are busy, and that a name is in demand.
An edge that keeps quiet gets the trials that its draw gives it, and still has to win them.

## The simulation

`crates/player/client/tests/crowd` runs the real choice for each player. Bytes are a fluid with no loss, and starting takes no time.

```sh
SEED=1 SHAPE='calm|alone' cargo test -p ridgeline-client --test crowd -- --ignored --nocapture   # all rows need 20 GB
```

Each cell has the seconds until half, 90% and the last had finished, and the last over the limit. 0.5.0 ran with one seed. The hand ran with
three, of which the worst is shown.

| Five regions of 110 edges, six players each | Limit | 0.5.0 | The hand | From abroad: 0.5.0; the hand |
|---|--:|--:|--:|--:|
| Calm | 64 | 69; 96; 112 (1.76) | 65; 70; 75 (1.19) | 55%; 0.8% |
| 30 players an edge, 20 edges a region | 64 | 71; 97; 114 (1.79) | 64; 69; 74 (1.16) | 63%; 1.2% |
| One player an edge | 47 | 29; 49; 53 (1.12) | 25; 46; 48 (1.01) | 1.2%; 1.0% |
| A crowd in one region alone | 47 | 46; 61; 69 (1.46) | 36; 51; 57 (1.20) | 43%; 36% |
| Edges of three sizes | 64 | 70; 96; 118 (1.85) | 65; 71; 76 (1.19) | 57%; 1.0% |
| The same, with sizes unknown to players | 64 | 70; 95; 115 (1.81) | 65; 70; 77 (1.20) | 57%; 1.0% |
| A tenth freeze | 69 | 77; 99; 121 (1.76) | 70; 75; 80 (1.16) | 55%; 1.7% |
| A tenth have 2% of their link left | 69 | 78; 101; 138 (2.00) | 70; 75; 86 (1.24) | 56%; 1.6% |
| Edges never say that they are full | 64 | As calm | 67; 70; 86 (**1.35**) | 55%; 1.5% |
| 5,500 edges, one seed | 64 | | 65; 68; 73 (1.15) | 0.6% |

Without faults no player contacts more than six edges at home. It receives from 1.3 at once, against 2.7.
In a herd of 11,000 on 110 edges, the busiest edge has 1.2 times the median's sessions for a release, and 2.0 times for a file that nobody
expected. There the first two players of each edge are told that it is cold.
For 256 replays of uneven popularity, edges fetch 18% of what they deliver, against 16%.

## Real processes

`ridgeline lab launch`, one run each, with debug builds of the hand. But for the last row they shared one machine with other work.

| Launch | Limit | Half; 90%; last | From abroad | Beyond the need |
|---|--:|--:|--:|--:|
| `--shrink 4`, 0.5.0 | 63 | 86; 95; 116 | 55% | |
| `--shrink 4`, before races among full edges were made rare | 63 | 70; 76; 83 | 0.3% | 7.4% |
| `--regions 1 --megabytes 40`, at full rates | 50 | 57; 59; 61 | | 1.7% |
| `--shrink 4 --shape untold --megabytes 25`, 0.5.0 | 32 | 53; 60; 65 | 55% | 37% |
| The same with the hand | 32 | 43; 53; **64** | 8% | **36%** |
| `--shrink 5 --megabytes 25 --shape one-region`; nginx's last took 36 s | 32 | 84; 88; **90** | 16% | |
| The same with `--shape unequal` | 32 | 34; 42; **53** | | |
| One region of 110 edges and 660 players, at full rates on 39 machines; nginx took 67; 69; 78 | 63 | 71; 74; 78 | | 2.1% |

A cancelled ask loses the same frames at any rate, so shrunken launches waste several times as much.

**A crowd in one region gets far less help from abroad than in the simulation.** The cause is not known. A guest that has to fetch the content
first may lose its trial of a second, and the next is then 30 s away. At those rates a trial also measures only a few segments.

**What stands in the way without `uplink_mbit`** is the third of all bytes that come twice, as they did with 0.5.0. A lone such edge with six
players sends 3% twice. Probably requests time out in the queue of an overfilled uplink and are answered twice, but that was not isolated.

## What was tried

These are the simulation's calm launch and its crowd in one region, as the last over the limit, with one seed.

| Option | Calm | One region | Verdict |
|---|--:|--:|---|
| [0.5.0, with one edge abroad in place of leaving home](../experiments/guest-by-depth/README.md) | 1.41 | | 45 edges contacted, and a steady crowd at 1.3 times its region got almost no help |
| The hand, where losing a race cost an edge its seat | 1.23 | 1.32 | 11 edges contacted |
| A lost race is left to the trial, and two full edges are kept if they fill the line | 1.18 | 1.32 | |
| That, but two full edges are never kept | 1.19 | 1.36 | As good, and simpler |
| Keeping them, with trials half as long again; twice as often; pairs kept twice as long | 1.20; 1.21; 1.22 | 1.34; 1.36; 1.36 | No |
| **Never two full edges, and a scout before any trial abroad** | 1.19 | 1.23 | Chosen. A trial abroad costs bytes, so it could be held too seldom to find help |
| **And a full edge's begun ask is raced only for four times the speed** | 1.19 | 1.17 | Chosen. It cut bytes that came twice from 0.7% to 0.2% |
| [Hot content by datagrams never keeps two edges](../experiments/one-edge-untold/README.md) | | | 1.16 to 1.20 where edges never say full, and 54 s in the last row above. But a small crowd in one region rose to 1.28 |

My wrong guess was that slow lines would need a second edge to finish in time. It made no difference.

In the first version, a trial of a flooded edge left the last player at 165 s. The trial's ask blocked the reader, the good edge ran dry, and so
there was nothing to compare. Edges are now compared by their rates while they had work, and a loser's asks can always be raced.

## How a player learns that content is hot

| Option | Verdict |
|---|---|
| The stripe's edge says so | Too late: the herd has opened its sessions there by then |
| The first run of every file comes from the player's own edge | Small cold files would be cached on every edge |
| A notice beside the binding | That waits for a bulletin, and the first ask for content does not |
| **Releases and channels' targets are hot, and for other names one of the player's own edges counts who asks** | Chosen. A cold file that needs a new link should wait one more round trip, by counting; that was not timed |

## A dead path and a late edge

The choice used to replace a silent connection, but only when no other edge was left. An edge that was down was always left, so a new
address failed the download. Now the link itself opens a spare connection that asks for nothing, and moves to it if the edge greets that
first. That costs one more round trip than asking at once, and keeps a player's place at an edge that is only late.

The first version livelocked where something on the way held content but passed greetings: each spare took over before the content came.
So the wait doubles after each spare that brought none.

## One thread for `get`

`get` ran its links on the runtime's workers and its reader on the main thread, and half of its time went to waking one from the other.
Both now share a thread, and another writes. Through `lab link --rate 1000 --round-trip 20`, debug builds on a busy machine took 3.1 and
3.3 processor s/GB, against 4.2 twice. Three of those four runs reached only half of the line. The goal of 2.5 is not met, and `update` is unchanged.
