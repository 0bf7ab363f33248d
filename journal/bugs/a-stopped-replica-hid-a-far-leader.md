# A stopped replica hid a far leader from waiting commands

## How it showed

Commands that had waited through an outage ran out of time although a leader was back, if the replica beside them was stopped and the others were far.

## Cause

The first dial to end decided an attempt, and a refusal comes at once. The other dials were futures that nobody polled in the pause between attempts, so their handshakes stood still until they timed out.

## Fix

Dials are tasks. An attempt fails only once all of its dials have, and replicas that refused are called again each second while a silent one is awaited.

## Test

`waiting_requests_find_a_far_leader_beside_a_replica_that_refuses_at_once`.

## Cost

While no replica answers, each attempt calls all of them and not one.

## What failed, and what is left

With an outage of 7 s the test passed without the fix. The pauses must first have grown to their longest.

Found by: a tester of far regions.
