# The registry's start-up rule and elections

## The problem

Raft assumes that a replica remembers its vote and its log. Ours may come back with an empty disk or
an old one. Take five replicas, and a revocation that three of them hold. If one of the three is rolled
back and the other two are down, it and the two that never heard of the revocation form a majority, and
elect a leader without it. Relays that start later would accept the key for ever.

## Options

| Option | Why not, or why |
|---|---|
| Trust the disk, and tell operators to replace a wiped replica under a new id | A rolled-back disk looks like a good one, so nobody would know to. |
| Never vote after a start until a leader has brought us up to date | Safe, but a whole group could never restart. |
| Ask a majority of the others for their vote and last entry, and vote for no older log | Chosen. Starting replicas answer too, so a whole group restarts: in 1.0 s with 200,000 names. |

The rule lives outside openraft. The learned vote is written to the log before Raft starts, campaigns
stay off until the log reaches the floor, and vote requests from older logs are refused before openraft
sees them. Two of its defaults had to change: a restarted leader campaigns at once even with elections
off (`enable_leader_restore`), and a follower's log may not shrink (`allow_log_reversion`).

With the floor taken out, the test of the case above failed six times out of six.

The price is availability. With three replicas and one down, a second cannot restart. That is why forced
recovery exists, and why five replicas are worth having.

We added two things to the plain rule. A replica with no state is not counted as a witness unless every
replica has answered, because two wiped disks could otherwise vouch for each other. And the voters to ask
are taken from the longest log heard of, since our own list is as old as our disk.

## What it does not cover

With five replicas, the three that answer need not include the leader or a candidate. If that one still
holds our forgotten acknowledgement or vote, and completes its majority only after we have asked, the
rule misses it. That takes a lost disk, a restart and a partition within the life of one message.
Waiting a second for the fourth answer narrows the gap, but does not close it. With three replicas
everyone is asked, and there is no gap.

An overlay that began with one replica and grew has a first replica whose seeds name only itself. Wiped,
it would found a second registry. The cure is to copy fresh seeds after adding replicas.

## Slow disks

openraft waits out the leader's lease and then an election timeout, so timers of 250-500 ms replace a
dead leader in 0.8-1.1 s. We guessed that this was all there was to it. But a vote counts only once it is
synced, and with syncs of 500 ms a group of three elected nobody in 60 s, in two runs of two: each
campaign was overtaken by the next.

Longer timers would slow every failover. Instead each election that fails doubles a pause before the
next, from 0.5 s to 4 s, and a leader that lasts resets it. The same test, which has two elections, now
ends in 11-13 s, and failover on a good disk did not change.

## Strangers under a flood

At first only addresses that had shown a credential had a handshake budget of their own, and a restart
forgot them. Under 10,000 silent connections a second on the publish port, rounds were untouched but
`key add` took 2.5 s, and a revocation would have waited as long. Members' addresses now always have
that budget, and the command takes about 55 ms from one. A true stranger still competes with the flood.
Nothing cheaper than a signature check tells it from a bot, because the anchor and the grants are public.
