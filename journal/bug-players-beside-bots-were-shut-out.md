# Players who shared a carrier's address with bots were shut out

**How it showed.** Among 10,000 players, 26 at an address that bots had put in debt failed after 20 s of silence and resets.

**Cause.** A new connection shares its address's debt until it has taken content. On a busy edge that address gets one turn in 1.5 s for
all of its connections, so with a hundred of them nobody could take any. Its new connections are also rationed.

**Fix.** A debtor's connection that has asked for no false name gets the short turn of any overdue connection, within the debtors'
sixteenth. So it moves, and leaves the debtors once it has shown that it reads. Nor is a debtor rationed while it opens under
312 connections a second, and those who are in doubt leave room in their sixteenth. One client in a retry loop used to shut its address out.

**Tests.** `players_who_share_the_debt_of_bots_at_their_address_all_keep_moving` and
`a_player_gets_in_beside_bots_at_its_address_that_keep_connecting`.

**Cost.** A few debtors with many quiet connections can now use all of the debtors' sixteenth. Debtors can open up to 1,250 connections a
second between them, as addresses in doubt already could.

**Still open.** Bots that connect faster, or during a wider flood, are rationed, and a player at their address then mostly gets a reset.
Nothing tells the two apart before a connection is read, and reading every one is the cost that the ration exists to avoid.
`a_player_gets_in_beside_bots_at_its_address_that_flood` shows it.

Found by: the audit of 0.3.0.
