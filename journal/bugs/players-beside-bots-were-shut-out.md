# Players who shared a carrier's address with bots were shut out

**How it showed.** Among 10,000 players, 26 at an address that bots had put in debt failed after 20 s of silence and resets.

**Cause.** A new connection shares its address's debt until it has taken content. On a busy edge that address gets one turn in 1.5 s for
all of its connections, so with a hundred of them nobody could take any. Its new connections are also rationed.

**Fix.** A debtor's connection that has asked for at most 8 false names in a row gets the short turn of any overdue connection, within the debtors'
sixteenth. So it moves, and leaves the debtors once it has shown that it reads. Nor is a debtor rationed while it opens under
312 connections a second, and those who are in doubt leave room in their sixteenth. One client in a retry loop used to shut its address out.

At first one false name was enough to lose those turns, so an update that looked for an absent delta still starved.

**Tests.** `players_who_share_the_debt_of_bots_at_their_address_all_keep_moving`,
`a_player_beside_bots_that_asks_for_a_few_absent_names_keeps_moving` and
`a_player_gets_in_beside_bots_at_its_address_that_keep_connecting`.
`a_debtor_gains_no_turn_by_more_connections_that_ask_for_false_names` and
`neither_time_nor_refusals_renew_a_debtor_s_allowance_of_false_names` hold bots to those 8.

**Cost.** A few debtors with many quiet connections can now use all of the debtors' sixteenth. Debtors can open up to 1,250 connections a
second between them, as addresses in doubt already could.

**Second fix.** A debtor that passed 312 a second fell to one a second, while the rest of the sixteenth went unused. Now the debtors that connect share all of it, so one
that is alone keeps 1,250 a second, however fast its bots are (`a_player_gets_in_beside_bots_at_its_address_that_flood`). Every flood of connections can now cost that sixteenth of one worker.

**Still open.** Beside faster bots, or when many debtors share the part, a player's try can still be refused
(`a_player_gets_in_beside_bots_at_its_address_that_outrun_the_debtors_part`). With XDP it is only dropped, and its kernel tries again.
Nothing tells the two apart before a connection is read, and reading every one is the cost that the ration exists to avoid.

No full fix exists: an edge that reads *n* connections a second from an address that opens *r* gives each try a chance of *n* / *r*, and the
bots choose *r*. One more partial fix was weighed, and not built.
Many carriers give each subscriber a block of source ports, which could each have a ration. That needs the kernel's filter to keep rations
  by port, gives a bot with a whole address one for every block, and does nothing where ports are drawn at random.

Found by: the audit of 0.3.0.
