# A rollout crept to 100% where host names change

## How it showed

Installs on volumes were updated by containers with new host names. At a fixed share, more of them had the release after each start.

## Cause

An install's place was a hash of the host's name, worked out anew each time. One that is in stays in.

## Fix

The install stores the id with which it first meets a rollout, in `.ridgeline/rollout`. That is the id which 0.4.0 would use, so an upgrade moves nobody.

## Test

`an_install_keeps_its_place_in_a_rollout_wherever_it_turns_up`.

## Cost

One small write for each rollout.

## What failed, and what is left

One id for good would give all copies of a server image the same place in every later rollout, so it is stored for one release.

Found by: testers of installs and of containers.
