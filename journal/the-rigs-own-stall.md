# The first byte's tail was the rig's

## The problem

The first byte of `target/mixed` had a p99 of 0.7 to 1.7 s, in peace as in the flood, against a goal of 1 s. Three pairs of runs put this version behind 0.5.0,
and one download failed with no attack. No worker was full.

## What it was

`rig_stall_ms` had only been read on busy hosts. On a quiet one it was 943 to 959 ms in all eight trials of `target/mixed`, with either version's relays.
A figure that steady is a timer, and not load. Linux runs a starved ordinary thread after 950 ms.

A thread of the lines is real-time, and shares its core with the tasks that start its lean players. It took their orders from a `std::sync::mpsc` channel.
`try_recv` does not block, but it spins if a sender has claimed a slot and not yet filled it. When the lines had preempted that very sender, they spun until the kernel stepped in.
9,100 orders gave that chance in every trial. One thread's players, a twelfth of all, then stood still for a second, and those that were arriving were about 1% of the crowd.
So the p99 fell inside or outside of them by chance.

We did not catch the spin in a trace. The cause is from reading the code, and from the stall's going when only this was changed.

## The options

| Option | Verdict |
|---|---|
| Make the lines ordinary threads | No. Their players would make them late |
| Put the tasks on other cores | No. It takes a core, and the spin would only be shorter |
| **A locked list, which the lines only try to lock** | Chosen. An order that is half given waits for the next tick |

| `target/mixed`, valid trials | Longest stall, ms | First byte p99 in peace, s | In the flood |
|---|--:|--:|--:|
| Before, 0.5.0's relays | 944-955 | 0.91; 1.26 | 1.33; 0.95 |
| Before, this version's | 943-959 | 0.87; 0.94 | 1.73; 1.23 |
| After, 0.5.0's | 7 | 0.67 | |
| After, this version's | 6-37 | 0.67; 0.67 | 0.74 |

The last two ran on another, slower machine. [Where an edge's time goes](edge-time.md) has later runs.

## What the rig now says

The mean lateness hid the stall: a second of one thread in twelve, before the measured window. So a stall of over 200 ms voids a trial. That can only turn a met row into an invalid one.
A lean player's failure says whether it had begun, and whether the edge still answered. Any failure says if its bytes were cold.

**Wrong guesses.** We blamed the timing of a lean player's first byte, and then this version's edge. The welcome's word on loss was credited with a p99 of 0.96 s that was chance.
Every first byte's p99 of a lean row in earlier entries may include this stall. Rates hardly do, since it ended before the window or just inside it.
