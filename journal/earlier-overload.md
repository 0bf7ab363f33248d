# Overload

On a launch morning players arrive whether or not earlier ones have been served. `ridgeline lab
overload` does the same. Each player is a new client at a new address. It downloads one file, checks
every byte and leaves. There are 48 files of 16 MiB, and file *n* is asked for in proportion to 1/*n*.

1. **Capacity** is the goodput of a few dozen players who never pause.
2. A **trickle** of 30% of that runs throughout.
3. A **surge** brings the total to `--load` times capacity, for `--seconds`.
4. The trickle runs on until 6 s after the surge's last player has left.

Players wait 20 s for a byte, which is the client's default. With `--plain-http` they make one
ordinary request, as curl does, and do not try again.

| A download is | If |
|---|---|
| Refused | It was answered with 503 and `Retry-After` |
| Never begun | It failed in any other way before the edge began to answer |
| Broken | It failed after that |
| Normal | It finished within twice the slowest time before the surge, plus 100 ms |

*Drained* is the time from the surge's last arrival until all of its players have left. *Normal* is the
time from that arrival until no newcomer is served badly any more. Goodput is taken from the surge's
first arrival until nine tenths of its players have left.

```sh
cargo build --release && sudo TMPDIR=/dev/shm LANES=2 PLAYERS='own http' benches/overload.sh 'edge-cpu/.*|stalls'
```

`benches/overload.sh list` gives every row, and all run on [the rig](../docs/performance/rig.md). To limit an upper tier, those below it get
caches of 64 MiB. Figures that miss a goal are bold. They are of TCP and HTTP, and were last measured on 0.3.1 or earlier.
[The rows](../docs/performance/rows.md#bots-with-true-tokens-and-overload) have overload by datagrams.

## Past the edge's processor

The goals are 90% of capacity, no broken download, and normal service 5 s after twice capacity. Each row is one run on 16
CPUs of a Zen 3, whose other 16 ran another row. Every download finished.

| Players | Load | Capacity, MB/s | Goodput, % | Downloads | Slowest first byte, s | Longest stall, s | Normal, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Our client | 2 | 3,196 | 96 | 1,459 | 1.3 | 1.5 | 2.7 |
| Plain HTTP | 2 | 4,636 | 90 | 2,201 | 1.4 | 3.1 | 3.4 |
| Our client | 10 | 2,990 | **75** | 6,165 | 3.8 | 4.5 | 39 |
| Plain HTTP | 10 | 4,408 | **84** | 8,676 | 1.6 | 3.8 | 34 |

At 70% of capacity, with two edges and two core relays whose caches are small, the longest stalls of two such runs were 176
and 155 ms. The goal is 200.

## Other limits

These are single runs on a busy machine.

| Row | Result |
|---|---|
| `edge-link/10`, by plain HTTP; `core-link/10` | 100%; 163%, since a crowd shares fetches. Every download finished |
| `stalls` with an edge frozen; a core relay | 523 ms; 507 ms, against a goal of 1,000 |
| 270 edges and 30 core relays on 10 processors, ten times | All 877 downloads finished |
| 900 edges and 100 core relays on 32 idle CPUs, `--players 4000` | All 4,886 finished, and service was normal at once. That is nine times the capacity measured on cold edges, and twice what warm ones gave |

With 0.2.0, `arrivals` (10,000 players within 3 s, under the full flood) finished every download, with first bytes of up
to 15 s.
