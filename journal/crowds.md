# Ten thousand players on one worker

> The classes, and filling by the piece for new connections, are overtaken by [one account for each payer](one-account.md).

## The problem

At ten times what the edge's processor could serve, `lab overload --rig nic --load 10 --seconds 2` gave 17
to 30% of capacity, and thousands of downloads failed. With a link as the limit the same surge lost nothing, so
the cause was work that grows with the crowd.

Figures are single runs on 16 cores of a virtual machine (Linux 7.3) whose other 16 were busy.

## Options

| Change | Of capacity | Failed |
|---|--:|--:|
| None: a sign of life every 200 ms, and newcomers refused once a turn is 500 ms away | 17% | 5,011 |
| Turns short enough for a round in 350 ms, and a sign of life every 500 ms | 46% | 0, with 3,354 unfinished |
| Rounds of 1.2 s, and each turn ends by saying that the next is far off | 63%, 65% | 0 |
| **The same, with `tcp_slow_start_after_idle = 0`** | 113% | 0 |

Signs of life were 50,000 writes a second, and refused players asked again four times a second. Short
turns cost two system calls and several acknowledgements for each 100 KB. The announcement is free, since it
rides on the turn's last write. Its price is that a frozen edge is noticed 2 s later, and only by players
who were already queueing.

We then blamed the processor's caches for the missing third, and had begun to design a scheduler that
finishes the oldest downloads first. `ss` showed 30 acknowledgements for each megabyte: after a second's wait, every turn
began in slow start. That is a host's setting with no socket option, so it is in the sysctl file, and the
rig gives it to every server. Oldest-first was not built. It would halve the mean time, and make a playlist
wait behind patches.

Goodput exceeds "capacity" because the few dozen players that measure it spend time waiting for bulletins.

## Three smaller faults

- Players of small files were given turns of 1 MiB too, and took fifty round trips to use one. The rest
  waited for that credit, and p99 was 46 ms against nginx's 5. A turn is now at most eight of a
  connection's writes: 8.5 ms.
- The wait that decides admission was a group's. A crowd behind one address is one group, which is served
  often while each of its players waits for seconds. [The launch](launch.md) found this.
- Bots that asked for cold runs and never read left 2 to 12% of goodput, and players failed. Each held 4 MiB of the
  cache for 2 s, so misses got 128 MB/s in all. A queue that favours the newest connection, and a demotion
  after refusals, both fail on paper: an honest newcomer is one among thousands of bots. Filling such a miss by the piece
  makes a bot cheap, with no need to recognise it. That kept 9% at first, because bots that shared a run
  kept each other's alive, and 42% with no failure once they could not.
