# A rollout is two more channels

This is the design of 0.4.0. Its rows remain, but they now [change and are read as one](bugs/half-a-rollout.md).

A rollout must be as fresh as a channel, keep its release from being retired, be logged, and be undone after a theft. Channels do all four.

| Option | Cost |
|---|---|
| A wider channel row | A new encoding in every node and proof, which 0.3.1 cannot read |
| A channel that points to a file with the plan | The registry does not know the release in that file, so it could be retired |
| **One channel for the release, and one for the share** | Two writes for some steps |

`CHANNEL.ridgeline-rollout` points to the new release. `CHANNEL.ridgeline-share` points to an empty file whose name ends in the share, and is absent during a halt. So `halt` and `abort` publish nothing.

The registry has one new rule: a channel does not move past its rollout. Without it, the players in the rollout would miss a hotfix.

## Two writes are not atomic

Every state between them is harmless. A release without a share is a halt. `finish` moves the channel first, and a launcher that is ahead reads the channel last, so it never goes back and forth. `start` first points the side channel to the
present release, so the registry's checks of a move, such as public to secret, apply to the rollout.

Steps can also overtake each other, which `tests/cluster/releases/rollouts/races.rs` tries.

- `start` moves the side channel on only from the present release. From an absent one, as after an `abort`, nothing would be checked.
- It writes the share only if that channel's log has no entry since the rollout opened. A `halt` with no share to delete therefore logs that the channel stays absent.
- Every delete names the last entry that the step saw in the side channel's log, and the registry refuses it after any other. It also logs the channels that were absent, so that a late `set` fails.
- `halt` and `set` fail once the channel has the release.

At first the registry had no conditional delete. A `finish`, `abort` or `halt` that was held up for the whole of another `start` then ended or halted that rollout too.

## A step that is run again

A `finish` or `abort` that was killed after its last write left no rollout, so its rerun exited 3, and the promise checker had to excuse that. Now a step that finds no rollout reads the side channel's log.
The last rollout was finished if the channel has moved to its release since it opened, and aborted if the channel has not moved. That path moves and deletes nothing, so it cannot end the next rollout.
At first it wrote nothing at all. But an `abort` may have died before the entry that stops a `finish` under way, so its rerun logs that entry and reads again.
An `abort` that cannot log that entry fails. It used to ignore that, which let it succeed under a full history, but also let a `finish` go through after exit 0.
A `finish` whose move another has just made succeeds too, and its delete keeps its guard.

Succeeding whenever there is no rollout would be shorter, but would say "finished" after an abort or a rollback. A step names only the channel, so a rerun after the next `start` is a step of that rollout.

## What an update pays

It asks for the side channel together with the channel, and believes one edge that says it is absent. Asking a second edge would cost every update a round trip. A lying edge can so keep an install out of a rollout. It cannot take one back: an install that
is ahead has a mark, and then doubts that answer as it does any other.

On loopback in the test profile, an update with nothing to do took 41 ms for 100 files and 98 ms for 30,000. Outside an open rollout's share it took 100 and 135 ms, since it then reads the share too.
`start` took 0.26 and 0.86 s with its estimate of the download, and every other step about 0.1 s or less.

## An install's place

It is a hash of the machine, the folder and the release. A random number in the install would be simpler, but a dry run and a first install would then disagree, and deleting the game would draw again.
