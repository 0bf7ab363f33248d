# Shares for bots that act like players

> Overtaken by [one account for each payer](one-account.md).

## The problem

In 0.1.0 every connection got the same share, so 1,000 bots that downloaded as players do left real
players 8% of an edge unless they had tickets. Weights also did nothing when the uplink, not the worker,
was full.

## Options

Only the last was built. The others were set aside by arithmetic, for 1,000 bots on 100 addresses
beside 64 players.

| Option | Players keep | Thousands of players behind one address |
|---|--:|---|
| One share for each address | 39% | Starve: they are one address |
| Weight falls with the square root of an address's connections, and with its repeats | Under 80% until a bot has repeated 20 times | Slowed |
| Demote an address by its total bytes | Depends on the size of a patch, which ranges from kilobytes to 100 GB | Demoted |
| **One share for each address, and a lower class for addresses that repeat** | 84% | Keep a sixth between them, a turn each |

A shared address and a bot that reconnects for each download cannot be told apart from the edge, so the
lower class is slowed and never refused. Mimics running for 30 s left 90% (one run, loaded machine).

## The uplink

We wanted to find the uplink's rate without a setting. Bytes waiting below TCP show a full local queue,
but they also show pacing by `fq`, which is the usual state of a slow player. A card's own speed is
absent or wrong in most clouds. A wrong guess would throttle a healthy edge, so it is a setting.

## New connections

Accepting has a capped share of a busy worker. With 10,000 real players in 3 s, the slowest first byte
took 15 to 19 s, because each player's first 256 KiB counted against that share. The cost is now given
back once a connection has taken that much. Under 20,000 bot connections a second, players still wait in
the kernel's accept queue behind them, and kept 10 to 61%.

One share for all ports let TLS hellos use up the data port's. A share for each took that flood from 13-15%
to 51%. Slow readers still leave 19%: they fill the data port's own queue, players wait in it, and the
worker, being idle, accepts more bots.
