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
the side with 30,000 hosts.

**Tried:** a token in the first packet, under a secret that the command's key shares with the port
([experiments/flood-pass](../../experiments/flood-pass)). That test passes with it. These are times of `key list` from a new address, at one
replica on loopback, beside 60,000 addresses on a busy machine:

| Connections a second | With no token | With a token |
|---|--:|--:|
| 25,000, silent | 0.1-5.6 s | 0.1-0.4 s |
| 20,000, with false tokens | as above | 2.3-4.4 s |
| 70,000-85,000 | 4 of 4 timed out | 3 of 4 timed out |

The port's core accepts about 30,000 connections a second, nearly all of it the kernel's work. Past that the kernel's queue drops the command's
connection before any token is read, and 30,000 hosts need only three connections a second each. Reading the tokens also raises the cost of a connection from
29-35 µs to 36-49 µs, so a smaller flood fills that queue for origins and known publishers too. So it was left out. What is left to try
must choose before the queue: a filter in the kernel, as a firewall is. `a_flood_that_outruns_the_port_leaves_a_new_address_its_turn` keeps that
queue full, and is expected to fail.

Found by: the audit of 0.3.0.
