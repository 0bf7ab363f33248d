# A flood with no credential kept the operator out

**Showed:** While 20 addresses opened connections to the publish port, the root key's handshake from a new address was
reset.

**Cause:** all addresses that had shown no credential shared 200 handshakes a second.

**Fix:** once a budget is spent, a reserve of 200 a second gives each address, or IPv6 /48, four handshakes in ten
minutes. One success makes an address familiar. A secret in the first packet would be stronger, but a command knows no
replica's key before it connects.

**Test:** `a_flood_of_strangers_leaves_a_new_address_its_turn`, and `one_ipv6_network_cannot_spend_the_reserve`: a first
fix counted by /64, of which one site has 65,536.

**Cost:** a flood can take 3% more of a core.

**Open:** a flood from over 30,000 real addresses still spends the reserve
(`a_flood_from_very_many_addresses_leaves_a_new_address_its_turn`). The operator then has the same chance as each bot's
connection. Beside 60,000 addresses and about 20,000 connections a second to each replica, `key revoke` took 0.4 s and
0.1 s in two runs, and the wait grows with the rate. Charging only connections that send a first packet costs a bot
nothing to pass, and a signature in that packet takes about as long to check as a handshake. Work to be proved favours
the side with 30,000 hosts. One way is left, and has not been tried: a token in the first packet, under a secret that the root key shares
with each replica. It would serve only commands that have the operator's folder, and the port would have to read from every bot.

Found by: the audit of 0.3.0.
