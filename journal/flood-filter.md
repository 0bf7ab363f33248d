# Dropping the flood in the driver

> Overtaken in part: [cookies are used only on proved paths](proved-paths.md), and the scheduler's rations have
> replaced blocks and the fixed ration for each address.

## The problem

The first release kept 79-101% of its goodput under the flood only because, on loopback, the attacker's
cores do the relay's kernel work. Behind a stand-in for a network card its socket filter cost 1,050 to
1,200 ns a packet, and a one-core edge kept 3% at a million packets a second. Bulk data has also moved
to TCP, so the old passes are gone, and the filter has to tell forged TCP from real.

All figures here come from a 32-core virtual machine on which other builds were running, with a load of
15 to 130. They are single runs, good for comparing options and no more.

## Knowing a connection

| Option | Result |
|---|---|
| A table of our own, filled on accept and moved along by the packets that pass | Not built. One lucky guess moves its window and cuts off the real peer. It also needs answers for collisions, a full table, idle time and older connections |
| Ask the kernel for the socket, and read its sequence numbers | Built first. It cannot go stale, and needs no call on accept or close |
| The same, with two small arrays in front that only remember its answers | Chosen |

We had guessed that the kernel's look-up was as good as an array, since it is a keyed hash into a fixed
table. It is not: the table has 4 MiB, a miss goes on to the listeners, and the helpers' calls add up.

| ns for each packet, everything in cache | Socket alone | With the arrays |
|---|--:|--:|
| Another program's | | 35 |
| A datagram | | 62 |
| A guess at a connection | 162-183 | 80 |
| A real segment | 162-183 | 80 |
| A segment from a stranger | 184-204 | 84 |
| The same while cookies are out | 199-220 | 99 |

These are `BPF_PROG_TEST_RUN` over a million repeats, and include the test loop's own time, which a
profile puts at over 20 ns. On the rig the look-up's cache miss added another 130 ns for each stranger.

One array says which connections exist. It is trusted only during a flood, and only for two minutes after
the node has marked all its connections from the kernel's list, so an idle one is never forgotten. The
other keeps a connection's numbers for half a second.

The upper bound for an acknowledgement is `write_seq`, not `snd_nxt`, which the kernel moves only after a
segment has left.

## Letting newcomers in

A ration of SYNs cannot work: a newcomer is one among 3 million. None of the first three options was
built; each fails on paper.

| Option | Why not |
|---|---|
| The kernel's cookies, made in XDP | A listener takes them only after its queue has overflowed, or with `tcp_syncookies = 2` for the whole host. They keep the window scale only in a timestamp, which Windows does not send by default |
| Answer with a wrong number, and admit whoever resets it | Costs the peer a retransmission, and NATs drop the wrong answer |
| Drop each address's first SYN | The attacker sends two |
| Our own cookie, opened with `bpf_sk_assign_tcp_reqsk` | Chosen. No delay, and the options fit in the cookie. It needs Linux 6.9, and a second program at ingress |

The ration counts only SYNs that are never followed up. A ration of all SYNs must be high enough for a
launch day, and an attacker just under it would fill the listener's queue.

## Several nodes on one interface

An interface takes one XDP program. Finding another process's program by its id needs `CAP_SYS_ADMIN`,
and pinning it would outlive a killed node. So nodes pass the descriptors over a Unix socket. A node's
entries count only while its socket is in a socket map, from which the kernel removes it at death. A
heartbeat would have failed just when a flood starved it.

## What the rig adds

| The receive core, full flood | ns for each packet |
|---|--:|
| First try | 564-602 |
| SYN-ACKs received off the server's core, and frames handed on in batches | 493-507 |
| Of that: the program and its helpers, before the arrays | about 200 |
| Of that: taking the frame from the veth's ring, and freeing its page | about 275, or 345 for a copied frame |

The last row is paid before any program runs. Each frame is written by an attacker's core, and most
pairs of this machine's cores are 200 ns apart, against 35-60 for the few that share a cache. A driver
prefetches its frames and recycles its own pages. So on this rig one core cannot take much over 2 million
packets a second whatever the filter does, and past that the ring drops real packets with the rest.

We considered making the copies on the receive core itself, so that frames would be in its cache. That
would charge the server for a copy and two thread switches, and tune the rig to the result, so we left it.

## What the edge kept

`lab bench --rig nic --turnover --files 8 --seconds 3` on ten cores, with one worker. In most of these
runs the players' three cores were the limit and the worker was half idle, which flatters the share kept.

| Blind flood, packets a second | Receive cores | With XDP | Lost in the ring | Without XDP |
|---|--:|--:|--:|--:|
| Fakes and false names, 1 million | 1 | 100% | 3% | 2% |
| 2 million | 1 | 36% | 11% | |
| 2.7 million | 1 | 18% | 28% | 0% at 3 million |
| 2.6 million | 2 | 69% | 11% | |
| 1 million | 0 | 54% | 1% | |
| 2.7 million | 0 | 6% | 29% | |
| Replays, 1 million | 1 | 112% | 3% | |
| Hellos, 0.9 million | 1 | 95% | 1% | |
| Hellos, 2.1 million | 1 | 39% | 16% | |

Goodput follows the ring's losses. The ring has 256 places and cannot be enlarged. [A later
entry](lost-packets.md) made those losses cheaper.

Reading the clock, and checking that the node is alive, once for each tick in place of each packet is in
[experiments/](../experiments/filter-tick). Those helpers are about 3% of the receive core, and goodput did not clearly rise.

## Bots with real connections

The relay at first only demoted such bots. But 16,384 of them still filled their receive buffers at
about 5 µs a packet, and those that were reset for junk came straight back.

| Kept | Demotion alone | Small buffers, 32 open asks, blocking |
|---|--:|--:|
| `bots` | 0.3% | 91% |
| `unread` | 41% | 99% |
| `nonces` | 69%, on an earlier rig | 99% |
| `turncoats`, as they turn; after 12 s | 28%, on an earlier rig; not run | 30%; 90% |

Small buffers alone left `unread` at 1%, since the worker still opened 1,024 asks for each bot. Our first
rule for blocking forgave one offence for each 4 MiB that an address had asked for. Turncoats lived on
that for several rounds and left 0.2%, and a bot behind a carrier's address could still outrun it. Never
blocking an address with a download under way is simpler, and safe for shared addresses.

Floods of 20,000 new connections a second remain a miss when players come and go: 50% is kept against
silent ones, 61% against false URLs, 22% against slow readers and 10% against TLS hellos. Every player
waits in the same accept queue as the bots, and with 65,536 addresses no bot nears its ration.

## Wrong guesses

- We set `IP_PMTUDISC_INTERFACE` on the UDP socket, to keep forged ICMP from lowering a path's MTU. A test
  showed that this kernel lowers it for an error that quotes any datagram, with no socket at all. Only
  `net.ipv4.route.min_pmtu` helps.
- The verifier refused a Rust enum with fields, because the compiler moves their unset bytes. The
  socket's description is a plain struct for that reason.
