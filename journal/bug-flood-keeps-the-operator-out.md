# A flood with no credential kept the operator out

**Showed:** While 20 addresses opened connections to the publish port, the root key's handshake from a new address was
reset.

**Cause:** all addresses that had shown no credential shared 200 handshakes a second.

**Fix:** once a budget is spent, a reserve of 200 a second gives each address, or IPv6 /48, four handshakes in ten
minutes. One success makes an address familiar. A secret in the first packet would be stronger, but a command knows no
replica's key before it connects.

**Test:** `a_flood_of_strangers_leaves_a_new_address_its_turn`, and `one_ipv6_network_cannot_spend_the_reserve`: a first
fix counted by /64, of which one site has 65,536.

**Cost:** a flood can take 3% more of a core. One from over 30,000 real addresses still spends the reserve, and a
revocation must then be delivered from a member's host.

Found by: the audit of 0.3.0.
