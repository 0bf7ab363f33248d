# The player keeps the pace

## The problem

With TCP an edge takes in 290,000 acknowledgements for each GB, and 10,000 slow players got 6 to 8.5 Gbit/s of their 25. A player
who asks for [datagrams](../docs/reference/protocol.md#datagrams) sends none, but must then do TCP's work itself. [The first release tried
that](congestion-control.md), and got 11% beside BBR and 20% beside CUBIC. The edge's cost is by the burst, so bursts have to be long,
and long bursts are what a full queue drops first.

Figures marked *simulated* come from `client`'s `link/datagrams/tests`, which runs the real sessions on a virtual clock. They are percent of
a line of 50 Mbit/s and 40 ms unless stated, over three to twelve seeds. *Rig* figures are single runs on an idle Zen 3.

## Can the receiver run the sender's rules?

We wanted one congestion control, so we first fed a copy of [the sender's](real-players.md) path, rivals and phases with one sample for each burst.

| Simulated | The sender's rules | The receiver's own (chosen) |
|---|--:|--:|
| Alone | 96 | 96 |
| Beside CUBIC, in a queue of 40 ms; 200 ms | 27-45; 9-24 | 47-51; 40 |
| Beside BBR, in a queue of 40 ms; 200 ms | 9-11; 55 | 35-39; 56-58 |
| In a queue of 4 ms: frames in a burst; overflowed | 2.9; 5.6% | 14; 0.7% |
| Frames in a burst at 20 Mbit/s and 80 ms | 22 | 40 |

That was one attempt, with a burst rule of its own and no tuning. We went no further, because what mends these rows uses two things that only a receiver sees.

- **A burst's first frame** waits behind other traffic only, so it shows the standing queue without the burst's own.
- **The spacing of a burst's frames** is the whole line's rate. So the player knows its share. Under 45% it holds its place in a rival's queue, and
  while that queue overflows it takes no more than half. It also knows when a probe has nothing to find.

## What each change gained

| Symptom | Cause | Change | After |
|---|---|---|---|
| 30% at 10% random loss (simulated) | Two lost last frames passed for a full queue | Compare with the rate of loss within bursts | 83% |
| 24-31% beside BBR (simulated) | Bursts shrank only once a rival was recognised, after a second | Shrink at each overflow | 36-38% |
| A line of 300 Mbit/s kept starting, with 9% overflow (simulated) | Tiny bursts reached the bound on requests, which passed for having nothing to ask | A queue counts as saturation, and bursts have a least time | 0.3% |
| 82-92% under 10 ms of jitter (simulated) | Jitter that keeps order looks like a queue | Allow for how unevenly a burst comes | 93-94% |
| 2,500 slow players got 44% of their lines, at 3.0 s/GB and 4 frames a send (rig) | A full edge sent bursts late and together. They overflowed, players shortened them, and the edge had more to do | The edge spaces bursts at the line's rate, and one request covers 250 ms. The edge got cheaper at the same time | 99.8%, at 0.70 s/GB and 11 frames |
| 5.6% still overflowed (a busy machine) | Frames that a card joins to the first made short bursts seem faster than the line | Leave them out, and use the kernel's time stamps | 0.2% |
| Half of all requests unanswered in a flood, with eight copies each; 13% kept (a busy machine, 58% lost) | The ring is full in spells, so copies shared their fate | Copies a millisecond apart, and more patience before a new session | 87% kept, at 48% lost |
| One player on loopback got 836 MB/s, and 2,225 by TCP (a busy machine) | Probably the work for each frame | Large downloads from a near edge move to TCP | Not measured again |

## One rule for every broken path

A link has a UDP socket or a TCP connection, and both only for a moment, so 10,000 players fit in one process's descriptors. The hello is as long as a frame.
So a tunnel that drops large packets looks like blocked UDP, and no session opens there. A session that is lost for any reason runs the
opening race again, and its asks carry on.

## Wrong guesses

- That overload at the edge would only slow players down. Every reflex of a receiver (shorter bursts, more copies, a new session, TCP) costs the edge more.
  The simulation showed none of it, since it has one player.
- That copies of a request are lost independently. The simulation assumed so, and passed.
- That the players would be cheaper without acknowledgements. With 10,000 their cores are full sooner than with TCP, and no function has over 3% of their time.

## Left as it is

- In a queue of half a round trip, the simulated BBR leaves the player 12%, and the simulated CUBIC keeps 16-42%.
- Beside BBR in a full queue, and behind a policer, bursts have two frames. Such a player costs the edge several times as much.
- The share of 45% does not depend on the number of rivals. Only one rival was tried.
