# A rollback during a rollout took nobody back

## How it showed

`channel set` to the old release exited 0 during a rollout and changed nothing. After `channel set` to the new one, a rollback was refused.
`channel delete`, and a `start` that died or met its quota, left some of the rows. With a full history, `abort` exited 1.

## Cause

A rollout was three channels and a published marker, which commands wrote one at a time. Only the `rollout` commands knew that they belong together.

## Fix

`Change::SetChannelState` sets the target, the rollout and the share in one commit, on condition that none of their logs has grown. `Query::ChannelState`
reads them in one answer. From level 3 of the rules, any change of a row also ends the rows below it, so commands of 0.4.0 that move or delete a channel leave nothing either.
`channel set` to the present target aborts the rollout. A rerun of `publish --channel`, or of the `channel set --if-at` that brought the channel there, does not.

The marker is no longer published. Players only ever read its name.

## Test

`tests/cluster/releases/rollouts/one_state.rs`, and `races.rs` beside it.

## Cost

Two new requests. The new command takes no step of a rollout until every replica is upgraded.
`key undo` and `registry redo` of 0.4.0 cannot put back a share whose marker was never published, and exit 1.

## What failed, and what is left

One wider row would be plainer, but launchers of 0.4.0 ask for the three rows, and edges of 0.4.0 must prove them. It was not built.
A `channel set` of 0.4.0 to the present target still changes nothing: its request is the same as that of a repeated publish.

Found by: a tester of a studio's week.
