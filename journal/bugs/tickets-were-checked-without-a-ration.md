# One address could stop an edge with tickets

## How it showed

Sessions that only showed a ticket left other players a quarter of their rate. False tickets left nothing if an account had 50 keys.

## Cause

A ticket is checked as its session opens, before any turn. A true one then moves the cost to another payer, so the address never fell into debt.

## Fix

All work on tickets and their proofs, by UDP, TCP and HTTP, takes processor time from a ration of the address, the network and the worker. Past it the ticket stays unread until a paid name needs it.

## Test

`one_address_gets_only_so_many_tickets_checked_and_others_are_still_served` and `bots_take_only_their_part_and_a_player_beside_them_is_checked_at_once`.

## Cost

Two readings of the thread's clock for each check. A buyer who shares an address with a bot can be told that the edge is busy.

## What failed

The first version asked the ration before each step, and also on an idle edge. Twenty buyers behind one balancer then got 503 for 99.9% of
their requests, since each ticket's first step used up what its second needed. A tester of the fix found that.
`buyers_behind_one_address_are_still_served_past_its_ration` shows it.

The second began the ration once tickets took half of a processor. A worker on a crowded host never gets that much, so tickets could take
all of its time. That test then failed in the full test run. The ration now begins by the wall's clock, and still charges processor time
(`the_ration_begins_also_on_a_worker_that_gets_little_of_its_processor`).

Found by: a tester of limits.
