# A turn within a bound for every debtor that is let in

> Overtaken in part: see [a worker that is full, or late](a-full-or-late-worker.md).

## The problem

Players share addresses and networks with bots, and look the same until they have taken content. Three faults shut them out, where they should only have been slowed.

| Fault | Cause |
|---|---|
| Past 1,250 bots' connections a second, no debtor got a turn | Opening one was billed to the debtors' sixteenth, and 1,250 used it up. Datagrams that were read from waiting sessions were billed to it too |
| With opening free, each of a player's asks would wait behind 15,000 bots | One queue by age, of any length. A player needs about ten turns before it has shown that it takes content |
| Three or four downloads of under 256 KiB by datagram put an address in debt | "Its turn is spent" stood for "the kernel took it, and more is waiting". A session whose credit is lent and taken back always looks spent |

## The rule

`scheduler/debtors.rs` has it.

1. **Only turns use up the part.** A turn answers for up to 2 ms of what its connection costs until the next. All else counts against the connection's own network, and the door and muting bound it.
2. **A connection keeps its place in the queue for its first 17 turns.** So newcomers get a first turn only when earlier ones have had theirs.
3. **The door lets in what the queue can serve in 1.5 s,** by the measured cost of its recent turns. A network with few connections in it may fill twice that.

Content counts as taken once the answer is whole, whatever the credit. The doubt about a kernel's first 64 KiB now belongs to TCP alone.

Against bots that behave as players do up to their content, getting in is a lottery, and no rule can do better. This one holds the lottery once, at the door,
where a refusal is cheap and a player tries again. The old one held it at every turn.

## Options

Only the chosen rule and the first two rows were built.

| Option | Why not |
|---|---|
| Put every connection that has had a turn ahead, in no order | In the tests' model one player in eleven took 6.5 s, behind later ones. Keeping its place cured that |
| Go on counting a refusal as waste | Players who try again keep their own address in debt, as a test of the ledger shows |
| Put sessions first that have returned a challenge | It does nothing for TCP, and a bot returns one as cheaply as a player |
| Serve the newest first, and close those that have waited too long | The same odds as the door's, but each try takes 1.5 s, and costs a socket |
| Bill what happens between turns at the next turn | A bot closes before it, or saves up a bill that stops the line |

## What went wrong

Beside 12,000 slow readers a second, up to 4 of 40 players at a clean address then failed in about half of the runs. We first blamed their own retries. But most of the bots
were not in debt. One that reset its connection before its turn was handed content that could not be written, so "all that was written is acknowledged" held, and it earned credit.
The old test of spent credit had hidden that. Content now counts only once as much has been acknowledged (`content_that_a_reset_keeps_from_being_written_earns_nothing`).

## A full worker's players

A turn is used up by what its requests and bursts cost. So on a full worker one short burst could end it, and a player waited several laps for one segment. A turn now lasts for a segment.

Each figure is one run on a 32-core Zen 3, with switches in one build. The pause is one of 3 s in `half/5000`, in peace and with a file of 200 MB. Overload is the 10,000 players of `tokens/overload`.
A player fails after 5 s without progress.

| Change | Pause: failed | Goodput from 2 to 10 s after it, % | Overload: failed | MB/s |
|---|--:|--:|--:|--:|
| None | 138 | 74 | 114 | 568 |
| **A turn lasts for a segment** | 48 | 88 | 58 | 636 |
| A new player is overdue after 0.2 s, and not 1.5 | 109 | 65 | 240 | 512 |
| Both, and no turn for a session that has been silent for 2.2 s | 31 | 93 | 138 | 559 |

Favouring new players fills the overdue turns, which then come up to 1 s late for all. Passing silent sessions over was not measured alone.

Downloads still fail. With the chosen change, no session that the edge still heard from went 2.5 s without content under overload, in samples 2 s apart. So the rest may be the player's waits for repairs.
After the pause, 25,000 to 34,000 asks are refused as busy, probably because the line's rate is measured across the pause.

## A throttled edge

An edge that stands still for 75 ms of each 100 makes up for 25 ms of its players' pacing (`TIMETABLE_CATCH_UP`). On a line of 100 Mbit/s with a queue of 50 ms, datagrams then took 1.4 and 1.9 times as long as TCP.
With 50 ms they took 1.3 times, and with 90 ms 1.2, in two runs each on a loaded machine. It is unchanged, since what the longer bursts cost a crowd with short queues is not measured.

## Tickets

A new network's first checks were always let in, so a crowd of them had no bound. All checks together now take at most half of a busy worker, and the rest are refused as busy.
Checking on other threads was not built: on an edge whose cores are all workers, it only moves the time.

## Is a full edge fair to far players?

In a launch, the last players got a third of the mean share. Real launchers, each in a network of its own, fetched one file from an edge of 0.5.0 with `uplink_mbit = 40`.
Their lines had 10 to 40 Mbit/s and queues of 100 ms. Each row is one run, and leaves out the first 4 to 8 s.

| Players, and their round trips | Mbit/s each |
|---|--:|
| 6, from 20 to 230 ms | 6.0-6.7 |
| The same by TCP | 6.5-6.7 |
| 16, from 20 to 230 ms | 2.4-2.5 |
| 2, at 20 and 230 ms | 18.7-20.5 |
| A sixth that joins five, from its second half second on | 6.2-6.8 |

So one edge shares evenly, and its turns were left alone. A player's total depends on how many edges it holds, and how full those are.
