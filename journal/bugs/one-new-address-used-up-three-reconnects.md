# One new address used up three early reconnects

**How it showed.** In an `update` by TCP from a lone edge, the second change of address in a minute cost 2.2 s, and in a `get` the third did.
[Three should be quick](a-second-new-address-cost-two-seconds.md).

**Cause.** Every ask on a dead link comes to `Choice::relieve`, and each was counted as a reconnect, though they share one new link. The unit test had one ask.

**Fix.** An ask whose link has been replaced already counts neither as a reconnect nor as an alarm. At 30 ms each of three changes now costs 0.5 to 0.7 s, in both commands.

**Test.** `a_dead_connection_counts_once_however_many_asks_it_had`.

**Cost.** None.

Found by: a tester of networks.
