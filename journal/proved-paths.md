# Cookies only where they arrive

## The problem

XDP's SYN cookies locked out every newcomer on a default veth, on a VLAN with tag offload and behind IPVS
direct routing. `XDP_TX` reports success there, and the frame is lost. Worse, 256 open handshakes counted
as a flood, so an honest crowd turned cookies on.

## Options

| Option | Result |
|---|---|
| Recognise bad interfaces by kind | Not built. It cannot see a load balancer, and the list would never be whole |
| Answer from traffic control, by the routing table | Not built. It needs a socket buffer for each SYN, which is much of the cost that cookies save |
| A probe that costs no player anything, made from a spare acknowledgement | Not built. Its answer looks like any other acknowledgement, and NATs drop the kinds that do not |
| Try a cookie on a real SYN, and trust a neighbour once one has become a connection | Chosen. A lost trial costs one player a second, so trials get rarer as they fail |

The proof is for each neighbour's hardware address, since a host may hear from a router and a load balancer.
It is an open connection and not a returned cookie, since a firewall may still drop that. It does not lapse
with time: a core may see no newcomer for days, and would then meet a flood without cookies.

A flood is now a listener's queue that is nearly full, read from the socket, or 2,000 unanswered SYNs a
second. The old 50 a second were chosen to keep that queue from filling, which it is simpler to look at.

## What we got wrong

- We took GRO on the far end of a veth to be enough. On Linux 6.12 the reply then waits in a ring that
  nobody polls, unless that end has an XDP program too. The trials noticed before we did.
- Rations for four prefix lengths took the verifier from 6,000 steps to 127,000, because it followed each
  mix of IP version and outcome. Hiding both from it gave 7,700, and 107,000 on Linux 6.12.
- Timestamps in cookies gave the kernel a round trip at once. But if the handshake's last packet is lost, it
  measures the wait for the request. In a flood 83 of 297 near players were taken for distant ones, and their
  pacing timers took 30% of the worker. Such a handshake now counts as no measurement.

## A node that knows nothing yet

In a flood on a path that was not proved, one SYN in 16 got a cookie. A fresh edge with 16 players therefore had no proof in a third of its floods, and its kernel answered
nearly every SYN. Once players used datagrams, no TCP handshake came to prove a path at all.

A sample of one in three was built first, and did nothing for the second case. Now such a node gives every SYN a cookie, unless it has lately seen the same one. A forger seldom repeats a SYN. A player
whose cookie was lost does, and the kernel answers that, so a path that loses cookies costs its first two players a second or two. After that, or a proof, or a lost trial, the old rule holds.
An attacker who repeats SYNs still reaches the kernel, until one player has connected by TCP.

## What is left

On a path that loses cookies, an attacker who guesses one (one in 16 million) and follows it up proves the
path falsely, until the next trial in peace. A path that breaks during a flood is noticed no sooner.

A bot and a player at one address look alike until their requests come, so they share a ration by chance.
