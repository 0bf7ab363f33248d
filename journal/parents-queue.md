# A queue for parents

## The problem

A flood that overruns a receive queue [loses parents' packets too](bugs/flood-starves-a-cold-edge.md). A card can give them a queue of their own, but attackers forge addresses and ports, so its rule needs another secret.

## Options

| Secret | Verdict |
|---|---|
| A VLAN | It is a private link, which the guide already advises |
| A TCP option, or an IPsec index | Not built. The first needs a card that matches any bytes of a header, and the second a tunnel |
| **The DSCP** | Chosen. The child marks its SYN, and `tcp_reflect_tos` has any parent answer alike, with no change to the protocol |

It is a weak choice. It has six bits, and networks may rewrite it. In the drivers' source, the `ethtool` rules of `i40e` and `mlx5` refuse that field, and `ice` matches it through `tc`. No real card was tried.

## Figures

Single runs on a Zen 3: a cold edge with 16 fast players, in Gbit/s in peace and under 3 million forged packets a second. Forgers guess the DSCP.

| Build | No rule | With the rule |
|---|--:|--:|
| Before | 7.0; 3.3 | |
| Parents' packets go to [helpers](receiving.md) | 7.7; 3.6, then 8.0; 2.1, then 7.2; 3.8 | 8.1; 4.3, then 7.2; 3.5, then 5.7; 4.2 |
| They stay on their queue's core | | 7.0; 5.4 |
| As it stands, with [cookies from the start](proved-paths.md#a-node-that-knows-nothing-yet), on a very busy host | 6.4; 5.2 | 7.9; 4.8 |

So helpers take parents' packets only where they have no queue. The rule has not reached its goal of 80% and 6.4 Gbit/s, and in the last pair it gained nothing. Players' own packets are still lost beside it.
