# Buffered bytes outlasted a sale

## How it showed

A slow HTTP reader went on getting a file long after its folder had been made paid, or its ticket's key replaced.

## Cause

The right to a name was checked when a run was read. Megabytes could then wait in the response and in the kernel.

## Fix

Undelivered bytes remember the ticket that they were handed out for. Each second it is held to the present rules, and the connection is reset if it fails.

## Test

`a_sale_or_new_keys_reset_a_slow_reader_wherever_its_bytes_wait` and `a_buyers_response_outlasts_an_added_key_and_a_next_request_with_no_ticket`.

## Cost

One look at the account each second, for each file that a connection has been handed.

Found by: a tester of delivery.
