# An update got the old release during a finish, or missed the rollout

## How it showed

New installs that overlapped the `finish` of a rollout at 100% exited 0 with the old release. One lying edge could keep an install out of a rollout.

## Cause

The channel and its rollout could be read under two bulletins: the old target, and then no rollout. And one edge's word that there was none counted.

## Fix

`Client::channels` returns rows only if all were answered from one table, or if two readings in a row agree. A row is absent only on the word of two edges, like any name.

## Test

`crates/player/client/tests/player/channels.rs`.

## Cost

Every update asks a second edge, which takes one more round trip, and waits while that edge is busy.
With one of two edges frozen, an update with nothing to do took 3.1 s on loopback, where 0.4.0 took 1.1 s (four runs each).

## What failed, and what is left

Two lying edges together can still deny a rollout, as they can any name.

Found by: a tester under load, and the promise checker.
