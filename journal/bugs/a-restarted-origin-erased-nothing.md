# A restarted origin erased nothing while a peer was down

## How it showed

Ended files stayed in their shared trees until every peer had answered once.

## Cause

An origin erased leaves only after it had seen that no peer ran 0.3.1, and forgot that at each start.

## Fix

The check is gone. Every node must run 0.4 before any runs this version.

## Test

`an_origin_that_restarts_while_a_peer_is_down_still_erases`.

## Cost

An origin of 0.3.1 cannot share a group with this version.

Found by: a tester of origin groups.
