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

**Still open.** Bots that connect faster, or during a wider flood, are rationed, and a player at their address then mostly gets a reset.
Nothing tells the two apart before a connection is read, and reading every one is the cost that the ration exists to avoid.
`a_player_gets_in_beside_bots_at_its_address_that_flood` shows it.

No full fix exists: an edge that reads *n* connections a second from an address that opens *r* gives each try a chance of *n* / *r*, and the
bots choose *r*. Two partial ones were weighed, and not built:

- A rationed debtor could keep its 312 a second. A player with 20 tries would then mostly get in beside 3,000 a second. Every flood of
  connections would cost up to a sixteenth of a worker more, where edges already miss the promised 70%.
- Many carriers give each subscriber a block of source ports, which could each have a ration. That needs the kernel's filter to keep rations
  by port, gives a bot with a whole address one for every block, and does nothing where ports are drawn at random.

Found by: the audit of 0.3.0.
