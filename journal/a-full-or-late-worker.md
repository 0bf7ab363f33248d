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
