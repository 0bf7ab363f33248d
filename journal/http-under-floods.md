# Letting players in while bots flood the HTTP port

> Overtaken by [one account for each payer](one-account.md).

## The problem

The first HTTP face accepted 16 connections, then gave the open ones a turn. That looked like a cap
on a flood's CPU, and goodput agreed: it kept up to 104% under `lab bench --via plain-http --attack
handshakes=100000`. The failure column did not. 11 of the 32 players who arrived during the flood
never connected, and the flood itself got only 122 to 276 connections a second in.

A turn was long, because the runtime let each download write up to 32 MB before it yielded. So the
kernel's queue of 4,096 stayed full even under a weak flood, and dropped honest SYNs with the rest.
Goodput looked fine because the early players took the late ones' share.

## Options

| Option | Result |
|---|---|
| 16 accepts a turn | 122-276 connections/s. Any flood locks new players out |
| A fixed rate of accepts | Not built. A connection costs from about 10 µs (silent) to about 100 µs (a TLS hello), so no one rate fits, and an idle worker would refuse work for nothing |
| Limits by address | Not built. The bots have 65,536 addresses, and thousands of players share one |
| A share of processor time, 20% | 22,000 silent connections/s, 8,900 slow readers, 2,650 TLS hellos. Goodput kept 65-72%, under the 70% promised |
| The same at 15% | 14,900, 9,000 and 1,600. Goodput kept 73%, 63% and 89% |
| 15%, with closing a connection charged too | 8,900 silent connections/s and 6,200 slow readers. Goodput kept 78% and 77% |

The first and fourth rows are single runs on a busy machine, where goodput without a flood moved by
30%. The last two are medians of three on an idle one. We had guessed that closing was too cheap to
count, but resetting a slow reader frees all its unsent bytes.

We chose the last. It is charged by the thread's own CPU clock, so it stays right when the datagram face
takes most of the core. A connection stops being charged once it has taken 256 KiB. The price is
that a saturated worker admits honest players slowly too: when 1,500 arrived within 0.6 s, none
failed, but the p99 was 3.3 s.

Three smaller changes came with it:

- A download yields after 512 KiB. The p99 of a 16 MiB download fell from 600-800 ms to under 420.
- A new connection may leave only 16 KiB unsent in the kernel, so a reader that never reads no
  longer costs a copy of 256 KiB.
- A 503 closes its connection. Otherwise a bot with one connection could ask for false names as fast
  as we could refuse them, outside the share.

## What failed

Eviction ranked connections by bytes sent for each second open, with 16 KiB of credit for a new one.
Once accepts came in bursts, a connection 10 µs old scored 1.6 GB/s, and a test saw a real download
evicted in favour of idle bots. The credit now counts as having taken a second.

## What is left

Past the door's rate the queue fills again, and a new HTTP player gets in only by luck. Nothing in a
SYN tells a bot from a player. Downloads under way are not hurt. Each worker has a door of its own;
beyond that it is a job for filtering upstream.
