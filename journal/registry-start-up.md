# The registry's start-up rule and elections

Partly overtaken by [seats](seats.md): the root key now begins each era, and origins tell a replica of those that it has forgotten.

Overtaken in two places: [founding.md](founding.md) replaces "Seeds", and [distance.md](distance.md) the
timers under "Slow disks". "All have answered" was not enough either: see
[bugs/former-voters-fork-the-registry.md](bugs/former-voters-fork-the-registry.md).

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

The voters to ask are taken from the longest log heard of, since our own list is as old as our disk.

## The gap with five replicas

The three that answer need not include the leader. We had written that down as needing "a lost disk, a
restart and a partition within the life of one message", and that was wrong: a leader keeps an
acknowledgement for as long as the entry waits, so the steps can be seconds apart. An outside test lost a
revocation that way in 14 of 14 runs. `tests/cluster/partitions.rs` has the steps. Carried back to 0.1.0 they
lose the revocation too.

| Option | Why not, or why |
|---|---|
| Always hear from every replica | Safe, but five would then tolerate no more than three do. |
| Hear from the leader, as Viewstamped Replication does | Covers acknowledgements. A candidate that nobody else has heard of can still hold our vote. |
| Force a new term at every start | Costs an election for each restart, and a candidate may already be past the term that we pick. |
| Crash vectors (Michael, Ports, Sharma and Szekeres, DISC 2017) | Chosen. Each reply says which incarnations its sender knows, and a majority that mixes old and new is not counted. |

The paper drops the stale reply from the majority. openraft has no way to take back an acknowledgement,
so the leader gives up its term instead, and only if that acknowledgement is of an entry that is not yet
committed. An ordinary restart costs no election.

The model checker found the gap in nine steps. It also confirmed a second one that we saw while writing
the rule: two replicas with old disks vouch for each other, because any replica with state counted as a
witness. Now only one that has caught up does, unless all have answered. The price is that five replicas
that all reboot need all five. The current rule passes 47,234 states for five replicas with one restart,
540,159 with two restarts of bystanders, and 358,081 for three replicas with three restarts. Two restarts
of any of five replicas with delayed replies were not run; the simulation samples those.

Two cases can only block, and are handled by asking again. The floor may be an uncommitted entry whose
only copy is then lost. And a start that reached one replica and died may have announced a higher
incarnation than the start that later succeeded.

## Two of three

With one of three away, restarting another stopped delivery. Trusting the disk there loses a committed
entry in five steps of the model, and nothing that the one live peer knows can help: the restarted replica
may have gone on with the absent one, unseen.

| Way to tell a restart from an old disk | Why not, or why |
|---|---|
| A note of a clean shutdown, on the disk | It is rolled back with the disk. |
| The file's inode and change time | A block-level snapshot keeps both. |
| Tell one peer at shutdown | Survives a reboot, but not a crash, and that peer may be the absent one. |
| The kernel's keyring | Containers usually forbid it. |
| A stamp of each commit in `/dev/shm` | Chosen: one small write for each sync, and it covers crashes and upgrades. |

It does not cover a reboot, so the sample layout has five replicas and `status` says which can reboot. A
replica that ran elsewhere and came back to a host with an old seal is caught by its peers, which know a
later incarnation.

## The real registry in simulation

A simulated link is a pair of channels, each host has a tokio runtime with a paused clock, and disk work
stays on the thread. tokio seeds `select!` and the order in which a watch channel wakes its receivers from
the system, and takes a seed only in builds with `tokio_unstable`. So the registry's selects are biased,
and openraft gets a runtime whose watch channel wakes in order. With the gap planted again, 6 of the first
50 five-replica seeds fork.

The first 3,000 seeds passed. Then we let the voters change as well, and 2 of 1,000 failed, both from
mistakes that the released rule also had. openraft adds one voter in a single step, so one of two voters
and the newcomer can commit the change alone. That voter lost its disk, heard from "all" voters of the
old set, and helped to fork the log. With an even number of voters, all now includes the learners. In the
other seed the floor was an entry that only a learner had, so nobody could be elected. Taking it from
voters only was our next mistake, and 1 seed in 1,600 showed it: a replica that is being drained may hold
the only copy of what it helped to commit. Raising the floor to every last change of members
then blocked 4 seeds in 1,600. Now each replica reports how far it may have helped to commit, and
3,500 seeds pass.
One more seed in 500 forked the log later, in an independent run. An uncommitted entry came before the
change that made a learner a voter, and was committed on that replica's word. Then the leader, the only
one with the change, lost its disk, so the start-up rule took the entry for a learner's. The leader now
holds writes back and lets every earlier entry commit before it changes the voters.

One seed in 9,000 then forked it by a drain. One replica had been put back in use but was down, so it had
no vote yet. Draining a second left the third as the only voter, and its disk was rolled back. A draining
voter now keeps its vote for as long as an active replica waits for one.

The model checker has fixed voters and could have found none of these.

## Seeds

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

Shorter timers are out too: openraft refuses writes once its lease is older than the longest timeout, and
that takes two round trips of up to 200 ms. So replicas campaign in turn, 80 ms apart, as soon as the lease
ends. With bulletins from any replica, the slowest request after a frozen leader fell from 1.2-4.0 s to
0.54-0.58 s, and after a killed one from 0.90-1.07 s to 0.54-0.57 s (five trials each, busy machine). Our
first order of turns was by id, under which two replicas passed the lead back and forth and the third
never got it. Turns now begin after the last leader.

## Strangers under a flood

At first only addresses that had shown a credential had a handshake budget of their own, and a restart
forgot them. Under 10,000 silent connections a second on the publish port, rounds were untouched but
`key add` took 2.5 s, and a revocation would have waited as long. Members' addresses now always have
that budget, and the command takes about 55 ms from one. A true stranger still competes with the flood.
Nothing cheaper than a signature check tells it from a bot, because the anchor and the grants are public.
