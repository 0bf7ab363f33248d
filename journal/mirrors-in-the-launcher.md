# When a launcher asks a mirror

**The problem.** A studio's CDN should take a launch's overflow, and no more, since it costs money. It is trusted with nothing.
[The record](mirrors-record.md) says which mirrors there are. This entry is about who asks one, and for how much.

**The answer.** A mirror is one more source in a reader's window. Edges stay as busy as they allow, and the mirror is read at the rate that
they leave of the line.

| Goal | Measured on one machine |
|---|---|
| Edges carry a third: the last within 1.3 times the limit | 1.10 to 1.22 in four valid runs of 66 to 144 players, each of another build. **At full size 2.3,** before the changes [below](#at-full-size) |
| Edges stay 90% full | 95 to 97% while the lines wanted more. Until nine tenths had finished, which takes in both ramps, 89.5 to 93% |
| At most 1.2 copies to the mirror | 1.0. With edges of 6 Mbit/s and nginx's lock of 5 s, 1.3 |
| Under 2% with room | 0.1%. With one player for each edge of 40 Mbit/s, 0.3 and 0.5% |
| A share of 30% | 25% of 72 players drew it, and it carried 24% |
| 90% of 1 Gbit/s at 30 ms | **85.5%** from the process's start, for 1 GB, on a starved machine. From 2 s on it had 99% |

## Where it stands in the client

| Design | Why not, or why |
|---|---|
| Like a LAN cache: a reader takes all from one or all from edges | Edges then stay full only if the right number of players go back, and an edge with room does not say how much it has. Not built |
| As one more edge in the hand | Trials send the slower source away, and that is the edge. Records, witnesses and surveys would each need an exception. Not built |
| **A link of its own kind, in the same window** | Races, re-asks and verification are those of edges. Rests and trials in the background are those of caches. Ordinary requests share their connections' code with the `Plain` transport |

It is HTTP/1.1 by hyper, on up to twelve connections, since one run a request and a round trip fill only 220 Mbit/s at 30 ms. The length of a proof follows from the
binding, so any segments are one range. Certificates are not checked, as with edges: that needs no store of authorities on any system, and bytes are verified anyway.

## What a cache cannot know

An edge ends a download when its name is retired, and a cache does not. No new way to fail was added for that. A mirror is simply not asked unless the list, the key and the binding
are each proved within a lease. The edge that is asked instead refuses as it always did. While the catalogue grows, that costs one look-up in 3 s for each file that is being read.

The list is asked for just before a binding, on the same link, so it costs no round trip. "There is none" has no proof. It is believed until edges are full or fail, and then a second edge is asked.

A lying edge can make a cache keep false bytes, or a 404 with a long lifetime. So any bad answer leads to the run's next address, and only the fourth rests the mirror.

## Sharing the line

`lab launch --shape overflow --edges 4`: 72 players, and edges that carry a third of the demand. Each row is one run of a debug build on a shared machine. Only the first was valid,
so read the last column as a trend. The limit is 47.4 s.

| Step | Last | Edges' uplinks used | Packets dropped by lines | Median time stalled |
|---|--:|--:|--:|--:|
| Asks of the mirror are rationed to the line less the edges' stated shares | 61.4 | 82% | 9.5% | 4.7 s |
| Three of the last four words open the way, and asks are of 200 ms | 54.7 | 85% | 8.4% | 3.6 s |
| Long asks again, and the socket is read at that rate | 54.9 | 82% | 9.7% | 3.7 s |
| Its receive buffer holds 60 ms, and an edge's queue counts what was just asked | 56.8 | 79% | 4.2% | 1.2 s |
| The datagrams' pace is never below the room that is kept for them | 58.0 | 90% | 2.8% | 1.0 s |

- **The first rule for "several edges are full" was a majority of all words of the last 30 s.** In a launch's first seconds edges truly have room, and two such words kept a
  player from the mirror for ten seconds.
- **Short asks did not stop the losses,** and a CDN charges for each request too.
- **Reading slowly did nothing by itself.** Linux grew the buffer until it held a whole response, and the sender never saw a full window.
- **The edges were not limited by the line, but by our own congestion control.** It took the mirror for a rival, gave way, and probed back by a quarter in four seconds. Edges offered
  300 kB/s and were asked for 100. This was the step that filled them.
- **Holding an edge to its word while the mirror runs is a trap.** The mirror takes the line, the edge falls short, and so the mirror is needed for ever. Only stated shares count here.

Three more faults showed in other shapes:

| Fault | Cause | Cure |
|---|---|---|
| With one player an edge, the mirror carried 2.7% | Every player probed whether its line carried twice as much, and stated shares count scouts | Only a new or a short line is probed, and an edge is worth at least what it brings: 0.3% |
| Half of a share's players took over a tenth from edges | TCP hands nothing on while it repairs a loss, so single samples seemed starved | Two seconds of samples decide: a sixth |
| Edges that could fill the line went on getting two thirds of it | Their asks followed the stated share, and they ran dry behind the mirror's | Asks follow what they bring, and the window is four times as long |

## At full size

The first run with 550 edges, on noisy machines, took 113 s at a limit of 48.5. The mirror carried only 32% and fetched 2.4 copies. Its records were lost, so the causes are by reckoning:

- A run passes a cold edge that gives it 4.5 Mbit/s, two cache locks and up to 200 ms. That is 3 to 6 s, and launchers left a mirror after 1.5 s, for 1, 8 and then 64 s.
  A test with a miss of 4 s shows the same: 0.45 to 0.9 MB/s on a line of 2. Beside full edges a launcher now waits 10 s, and asks ahead by twice the wait that it has seen.
  With edges of 6 Mbit/s, 80 players left the mirror 9 times in place of 73, and the last finished at 53.5 s in place of 59.4. Edges were 85% full in place of 91%. Neither run was valid.
- nginx's lock gives up after 5 s, and sends every waiter on. The lab and the guide now set 30 s.
- The lab had one shield of 1 Gbit/s fill 55 caches, which takes 24 s, and put three caches on a machine. Each region now has a shield, and each cache a machine's room.

So the workload has changed with the launcher. A first try at that patience judged a mirror against the edge's share, and forgave it after 6 s. One that trickled on twelve connections then held a player to a tenth of its share.

## A mirror that is slow

A stalled mirror is raced by an edge and left if it loses, as an edge is. One that crawls is harder when it comes first, since a new player knows nothing of its line but what that mirror has brought.
So it gets only 1.2 s of work at the rate that it has shown, one early race settles whether an edge is faster, and the usual trials add edges beside it.

## Not done

The simulated crowd has no mirror. No real CDN has been tried, and nginx's cache lock, which polls twice a second, is slower on a miss than theirs should be.
Under CUBIC the receive buffer should bound a burst just the same, but the lab's namespaces have only BBR.
