# A repeated job restarted an aborted rollout, or finished the next one

## How it showed

A build job that was run again gave players a release that had been aborted. A repeated `rollout finish` shipped the next release, which was at 0.01%.

## Cause

A step named only its channel.

## Fix

Each step takes the release. Without it, a step that would reach more installs is refused once the channel has had another release's rollout.
Such a step, and `start`, are also refused if that release has had as many rollouts there as `--attempt` says.

## Test

The three `a_repeated_` tests in `tests/cluster/releases/rollouts/one_state.rs`.

## Cost

Scripts must add the release to `set` and `finish`. A repeat and a new step are otherwise the same words, so no right answer can be known.

## What failed, and what is left

A flag such as `--again` would itself restart the rollout when its job ran twice, which a number does not.
`halt` and `abort` need no release, since they are urgent and take nobody forward. Nor does a `finish` at 100%.

At first a `finish` with no release still passed at 100%, though it ends the chance to abort
(`a_repeated_finish_does_not_end_the_next_rollout_at_its_full_share`).

Found by: testers of keys and of a studio's week.
