# Lanes: seats listed in the filter, instead of a keyed hash

This records the design of 0.1.0. What replaced it is in [the flood filter](flood-filter.md) and [one account for each payer](one-account.md).

## The problem

Reading and discarding a datagram costs 0.5 to 2 µs, so 3 million a second cannot be read by one core.
A toy server with one socket kept 4-5% of its goodput. The flood has to be sorted in the kernel, with
classic BPF, since that needs no privilege. The hard case is not junk but tens of thousands of bots
with real addresses, who can earn whatever a player can.

## Options

| | Keyed hash of address and lane | Seats listed in each lane's filter |
|---|---|---|
| Kernel work for each datagram | 411 instructions | About 30 |
| Junk | Dropped | Dropped |
| Shutting out one bot | Change the lane's secret, and get a new pass to everyone else in it | Compile that lane's filter again; no one else notices |
| State | None | About 250 bytes a player |
| Measured | Toy server, four lanes: 75-97% kept, against bots that stayed in their lane | See docs/performance/flood.md |

The keyed hash was the starting design, and I did not build it beyond the toy. On paper it fails against
sleepers: a bot that floods a lane of proven players forces an evacuation, and 30,000 sleepers can force
one after another. Evacuating needs a list of the lane's players anyway, which gives up the statelessness
that was the reason for the hash.

Classic BPF has no tables, but a program may have 4,096 instructions, so a sorted list can be code. Seats
are drawn before they are needed, so admitting a player costs no system call. The seat is not bound to
an address; the pass's seal is, and the seat's holder pays for whatever arrives under it.

A connected socket for each player would do the same, but 10,000 of them cost 71 µs for every stranger's
packet. Child relays were to have a socket each. They have seats instead: the same eviction and the
same turns protect them, and a core with 550 children needs two sockets.

## Who is a bot

One rule replaced a list of offences: a datagram costs a credit, and only an echoed receipt earns any.
Junk, false names, nonces and unread answers then need no detectors of their own.

## What went wrong on the way

One worker, 64 players of whom half arrive late, 32,768 bots with seats at 1.5-2.5 million datagrams a
second. The machine was busy, and the baseline moved between 2,600 and 3,900 MB/s.

| Version | Kept | Failed downloads | Cause found |
|---|---|---|---|
| Credit alone | 13% | 2-3 | Evicting a bot took 64 reads of 2 µs. I had guessed 0.4 µs, the cost of a read from a warm cache. |
| A fine for abuse; noisy lanes read last | 38% | 19 | Once the class's queue was full, bots never reached their own limit, so were never fined. |
| Turned-away requests count too | 41% | 0, p99 5 s | A lane lost its noisy status between batches. Late players waited behind 10,000 bots in the newcomers' line. |
| Noisy for 10 s; players moved out at once | 92% in one run, 67-78% in later ones | 0 | |

That last version gave newcomers 6% of the worker, and then 10,000 honest players **with no flood**
failed 7,977 downloads. Starved of turns, they repeated their requests, were fined, fetched new passes
and became newcomers again. Now bots are kept out of the newcomers' class by the lane that they sit in,
the class weighs as much as the proven, and a player doubts its pass only after a third of a second.

## Shared addresses

Limits by address would punish a carrier's NAT, so shares are by seat. An eviction still has to stick
to something, or the bot returns at once as a new player. It marks the address, but the mark only slows
the first megabyte of later arrivals, and the neighbours' downloads remove it.

## Tickets

JSON Web Tokens with Ed25519, because every login service can already mint them. An HMAC would cost
less to check, but then one stolen edge could mint tickets for all the others.

## A crowd on one worker

10,000 players on one worker failed thousands of downloads with no flood. Each row adds to the one above:
`lab bench --no-flood --players 10000 --file-size 1MiB --files 512`, on a busy machine.

| Version | Failed, each run | MB/s |
|---|---|---|
| Before | 4,590 | 979 |
| A late answer to a repeated ask counts as a round trip | 3,011; 3,220 | 1,110; 1,117 |
| A repeat of a waiting ask gets the asker's pass, and no second answer; longer turns | 10,751 | 906 |
| The lobby weighs 8, not 2, and gets 250 µs for an admission, not 50; a player that has been answered stops fetching a pass over TCP | 52 | 1,354 |
| Such a repeat still moves a newcomer to the front | 50; 1,386 | 1,623; 1,050 |
| Up to 8,192 newcomers wait in order, not 2,048 | 53; 83 | 1,107; 1,040 |

I first blamed the repeats, and the third row shows that to be wrong: the worker was partly idle, while the
lobby dropped 466,000 datagrams and the TCP queue 231,000 connections. Players could not get in.

On an idle machine the last version, with 8,952-byte datagrams, still failed 786 and 1,045 downloads, at 875
and 883 MB/s where the old one had failed 4,203 at 1,139. I did not find out why it does worse there.

Other attacks on the busy machine, as the share kept before and after, one run each: `nonces` 80% and 73%,
`unread` 83% and 62%, and hellos with connections 93% against 74% and 79%. `bots` kept 81% after. Longer turns
may give bots more too; the idle machine's figures, in docs/performance/flood.md, did not show that.
