# A receive core that a flood overruns

> The cold figures here were [timed too early](bugs/flood-was-timed-too-early.md). [A later entry](bugs/flood-starves-a-cold-edge.md) has two
> receive cores, and [another](bugs/flood-fails-downloads.md) the leases.

## The problem

With one receive core, the full flood left a cold edge 39-49% and plain HTTP 62%, a flood of SYNs left 11%, and
real players had never been measured. [flooded-links](flooded-links.md) had tried the transport. This time we profiled
every core of the rig. Figures are single runs on a Zen 3 unless they say otherwise.

## The flood of SYNs was the rig

The edge's worker was 18% busy and its sends were dropped locally. The rig's far side looked up a route for each
SYN-ACK, a million a second, on the two cores that receive for all players. No card charges players for that. The
rig now discards them on arrival, and the same row kept 67%. We had first guessed that cookies were dear to make.

## What bounds the rest

The queue is full, so a frame gets in with the same chance whoever sent it. On this rig a forged frame costs the
core about 0.8 µs, most of it in cache misses on pages that an attacker's core wrote, and in freeing them. A parent's
costs about 2 µs. If the flood sends *F* a second and the parent *S*, the share that gets in is
1 / (0.8 µs × *F* + 2 µs × *S*).

- **Cold.** One connection can send about 470,000 a second here, since the rig cuts up its frames in software. With
  *F* at 2.7 million that gives 220 MB/s, which is what every variant had measured. 70% would take a parent that
  sends four packets for each that arrives, and players would then lose more of theirs. A link of the parents' own
  is the answer that works.
- **Plain HTTP with a new connection for each file.** Half of all SYNs are lost, and stock TCP repeats one after a
  second. So a connection takes 0.8 s on average, and 256 players cannot fetch more than 57% of what they do in peace.
- **All kinds at once** has a third of its bytes cold, and so has the first bound.

A control: with the flood aimed at the registry, an edge that received none of it kept 63-78%, with its worker still
full in the one run that we looked at. We take it that sixteen attacking cores slow their neighbours, so part of every row's loss is the machine's.

## What we changed

| Change | Before | After |
|---|--:|--:|
| The table of known connections has a bit for each, not a byte | 8-14% of the receive core (Zen 5) | Out of the profile |
| A client that has had to nudge an edge asks six times as far ahead: real players, warm | 68%; 59% (Zen 5) | 81%; 75% |
| A node repeats a packet at least once a second: exchanges over 8 s, with 55% of replies lost | 28 of 18,063 | 3 of 19,044 |

The first did not show in any row's figure, which moves by more. Real players' downloads in progress keep 99% while
64% of their acknowledgements are lost, so the congestion control needed nothing. What they lose is the wait for each
file's first two asks: a quarter of a second for each try.

The last came from one run at 75% loss in which every download was reset. We took that for a lapsed lease, and did
not see it again. But a model with two sockets showed that doubling time-outs outlast a lease far more often than
the loss rate alone suggests. The cap needs Linux 6.15. On older kernels, a second core to ask is the only cover.

## Four cores

The rig's interrupt costs each receiving core a third of its time as soon as packets trickle in. Four workers that
also receive pay that four times, and have a quarter of a core each left under the flood. Two workers beside two
receive cores kept 91% of 7 GB/s on a Zen 5, where four sharing kept 29-49%. The operator's guide already advised
that, and now both are measured.

Newcomers waited seconds for their greeting there, and opened second connections, so a hello is now read before its
first turn. We also sized turns by the number of workers that serve a network. That made the line's rate jump,
and everyone else's turns late, so it went again. Neither change stood out of the noise on the rig.

## Considered, and not built

- Sending each ask with a second small segment, so that TCP repairs it sooner. By our sums it saves an eighth of the wait.
- Asking for more of a file before its length is known. It would gain about five points, for single files only.
- Moving honest packets' TCP work to the worker's core. That is RPS, which an operator can set, and it costs the
  worker what it gives the receive core.
