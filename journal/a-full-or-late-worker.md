# A worker that is full, or late

Each figure is one run.

## Downloads failed while they had turns

With four times as many players by datagrams as a worker can serve, 165 of 10,000 went 5 s without a segment (`tokens/overload`, on a Zen 3). We printed such sessions' open requests.
Most had been sent 50 to 200 frames meanwhile, and lacked one.

| Cause | Cure |
|---|---|
| A repair waited one lap to be read, and another to be sent | Twelve frames of repairs leave between two turns. They are charged as any others |
| Each notice that a request is in line put its deadline off, so a gap in it was not seen | The notice ends the turn, and gaps are asked for at once |
| A request that was lost whole waited for a window which those in line kept full | It is repeated whatever the window, and takes its place in line by its number |
| Each frame of a long repair made room for a request of one frame, and those passed earlier frames | Room is used in halves of a segment, and a repair passes only later frames |

With all of them, 1 download failed, and the worker gave 4.4 Gbit/s where it had given 4.1. That is 76% of what it gives 2,500 players.
They were measured apart only on a loaded Zen 5, where the first cure alone changed nothing: 142 failed before, and 184 after.
That build also took a request with no answer for lost at once, which was a mistake. The edge mostly had it, and was then asked for 75 frames again.

## An edge that is descheduled

An edge kept at most 3 ms ahead of its uplink, so each time that its host ran something else, the link stood idle for good. A TCP server rides that out on its kernel's queue.
Now the edge makes up for twice as long as it has lately been held up, up to 75 ms or 1 MiB. That much then stands in the kernel's queue. An edge that is not held up keeps none, since it delays every player.

These are launches of two edges at 40 Mbit/s, with a limit of 25.5 s, on a loaded machine. Signals stop the edges. Pairs are seconds until half and all of the players had finished.

| Stopped | Before | After |
|---|--:|--:|
| Never | 26.4; 27.7 | 26.4; 28.7 |
| 20 ms of each 60 | 35.0; 38.7 | 26.7; 28.6 |
| 60 ms of each 200 | 37.0; 38.8 | 25.9; 32.2 |
| 90 ms of each 200 | | 25.6; 43.8 |

With long stops the players' shares become uneven, probably because some take the standing queue for their line's. At 25 Gbit/s, 1 MiB is under the 3 ms that the edge had anyway.

A worker that is held up three times in 0.4 s also makes up for 50 ms of its players' pacing, and not 25. That is for an edge under a quota of CPU time.
Stopped for 75 ms of each 100, it took 1.17 times as long by datagrams as by TCP in five downloads each, where it had taken 1.4 to 1.9.

## After a pause: what failed

Players open a new session after each silence, so an edge that wakes after 3 s serves thousands that were given up. We had it empty its socket unread, and keep its rate from before the pause so that it refused nobody as busy.
Then 329 of 5,000 failed, where 48 had on another machine. In a pair of invalid runs side by side it also recovered more slowly. The requests of live sessions were dropped too, and 4,200 players turned to TCP.
A refusal also counts as a sign of life. Both changes were taken out, and the build without them has no valid run. In its one run 1,394 failed, on a host that took 13 to 38% of the cores in the next two trials.

The worker was only 55 to 76% busy in those seconds. So the next place to look is the player, which gives up datagrams for good after a few silent sessions.

## Five more cures

That 1,394 was the host's doing. But counters each 200 ms show that a woken edge sends almost nothing for 1.3 s, so a player whose last segment came a second before the pause fails.

- Its socket holds 8,000 datagrams, which are the oldest. All of them are stale, and the newer ones were dropped.
- XDP goes on answering hellos, so players take the path for one that drops frames, and turn to TCP. The edge wakes to 6,000 connections and 2,000 new sessions.
- Its rate then seems tiny, so it refuses 33,000 requests as busy. That hides failures, since a refusal renews a player's patience.

Each row is one valid run with 5,000 players on a Zen 3, two at a time. The last two are from a slower host, whose worker was 85 to 95% busy before the pause. [The patches](../experiments/paused-edge) are kept.

| Variant | Failed | Gbit/s in the second, third and fourth second | Connections |
|---|--:|--:|--:|
| None | 220 | 5.5; 8.0; 8.7 | 6,100 |
| Hardly any refusals, and XDP answers every hello meanwhile | 2,136 | 2.7; 2.4; 7.9 | 6,200 |
| That, and the socket is emptied unread | 640 | 7.0; 9.8; 7.0 | 5,300 |
| The same, but XDP drops hellos meanwhile | 3,413 | 0.5; 1.1; 3.7 | 9,400 |
| Players keep to datagrams while only welcomes come | 345 | 2.0; 5.4; 8.2 | 300 |
| That, with more time for turns | 351 | 5.9; 5.4; 6.4 | 1,000 |

None is taken. Whichever way they come back, 5,000 players cost a nearly full worker over a second. What is left to try is that they keep their old sessions, which needs a word in XDP's welcome that the edge stands still.

## Telling a crowd kept the worker full

An edge called itself full for a second once a queue had stood for one sweep. It then sent every player a notice, and another when that ended. Those sends made the queue stand again.
Now the queue must stand for two sweeps. This is one pair of valid runs of `target/mixed` in peace, with 10,600 players and a file of 500 MB.

| | % of the lines | Workers' cores | Frames a send | Sweeps in which it was full | Notices, % of sends |
|---|--:|--:|--:|--:|--:|
| One sweep | 92.0 | 2.57 | 19.8 | 14 of 75 | 5.6 |
| Two | 97.6 | 2.29 | 21.0 | 0 | 3.0 |

## A worker that only answers

`target/10000-tenth-cold` collapses on a slow host, and on any with `--workers 1`. The worker then reads 45,000 datagrams a second and drops 30,000. It sends 42,000 notices and 11,000 bursts.
Requests wait 200 ms in the socket, so players repeat them and open new sessions, which need more notices. Nothing in that loop slows the players down.

We guessed that the fixed 4 MiB of turns between two reads was the cause. [More of them](../experiments/turns-match-intake) did not end it. These are flooded, with a file of 500 MB, and one run each.

| Gbit/s; failed | As it is | Turns match the time of reading | That, and a socket that is 60 ms behind is emptied |
|---|--:|--:|--:|
| Two workers | 20.3; 2 | 16.6; 4 | |
| One worker | 0.8; 9,821 | 1.5; 7,038, invalid | 2.1; 7,174, invalid |

With two workers, more turns empty the line, so the queue moves to the socket, where nobody is told to wait.
Two ways to send fewer notices are [built](../experiments/paused-edge) and have no valid run: `hush` sends a session at most one in 400 ms while the socket is behind, and `merge` lets advice wait for the notice of a line.

Copies of the requests that open a session were part of that load, since the filter could not tell them apart behind their credential. It now drops them if that is empty. That was not measured by itself.
