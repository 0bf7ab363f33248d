# After a redo or an undo, a release at 1% went to every player

## How it showed

A backup, or a thief, had one rollout at 100%. `registry redo` or `key undo` brought back another release, failed to bring back its share, and left the 100%.
An undo also reopened a rollout over a release that the owner had shipped since. A redo could not make a move that had followed an abort.

## Cause

Both moved the rows one at a time, in the order of their names. The share pointed to a published marker, which a restore could lose and a revocation could end.

## Fix

`retiring/src/channel_states.rs` puts each channel back [in one change](half-a-rollout.md). If that is refused, it still ends a rollout that should not be there.
`theft/rollouts.rs` keeps a share only for the release that it was given to, and drops a rollout if the owner has moved the channel since it ended.
An `abort` by the owner stands in both: it overrules a lost `finish`, and is logged even if a thief had ended the rollout first.

## Test

`tests/cluster/releases/rollouts/recoveries.rs`.

## Cost

A rollout that the first run could not bring back must be started by hand. That run says so.

Found by: testers of restores and of keys.
