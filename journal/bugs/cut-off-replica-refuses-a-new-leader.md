# A replica that was cut off refused a leader that was added meanwhile

## How it showed

A replica was paused while two were added, one of which then led. Once resumed, it stayed out of touch, and logged that
no record listed the leader's address. The registry was one fault nearer to an outage.

## Cause

The control port admits only known addresses, and a running replica learned of new ones only from the leader. It asked the
others only at its start.

## Fix

A replica that has been out of touch for 2 s asks the others again (`startup.rs::recall`). Their answers name the new replicas.

A replica that asks while it runs may catch up before the last answer is in. It then took a replica that had just been added
for one that the answers had removed, and refused it until its own restart. So only a later membership than its own now counts.

## Test

`a_replica_that_was_cut_off_finds_a_leader_that_was_added_meanwhile`, in `tests/cluster/registry_recovery.rs`, and
`a_replica_that_was_added_after_the_answers_is_not_taken_for_removed`, in `startup.rs`.

## Cost

One call to each other replica every 2 s, while it is out of touch. If every replica that it knows has been expelled meanwhile,
it still needs the latest seeds and a restart.

Found by: a review of the fix.
