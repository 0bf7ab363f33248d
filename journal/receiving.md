# Receiving is what a crowd uses up

> Overtaken in part: [helpers now work in shifts](helpers-in-shifts.md).

## The problem

10,000 plain HTTP players at 1-5 Mbit/s got 6 to 8 Gbit/s from four cores with no attack, and thousands failed. The two receive cores were full and lost over half of all packets, while the workers were half idle.

Figures are single runs on a Zen 3, with two workers and two receive cores. Pairs are peace and a flood of about 3 million packets a second.

## The roofline

20 Gbit/s brings 860,000 acknowledgements a second, at about 0.6 µs each even if they are dropped: 0.5 cores. A line's queue of 16 packets allows bursts of 10. Each burst costs about 10 µs, spread over
the kernel's TCP, which is 1.7 cores. The workers need 0.9. That leaves 0.9 of the four for interrupts and wake-ups, which cost 7 to 15 µs each in this virtual machine.

The flood alone takes 1.8 cores or more on this rig. What is left carries about 14 Gbit/s at best, so 17.5 is out of reach on this processor. Its queues lose a third of all packets, so about one
newcomer in 200 loses five SYNs running, and fails. No change behind the queue can prevent that.

## What was built

- **Frugal sending:** a window of the path's fill, 12 ms and one burst, with no timer.
- **One acknowledgement for each burst.** The congestion control leaves a note in the socket of the level that it awaits, and the filter drops the acknowledgements before it.
- **Helpers.** A CPU map hands distant players' bare acknowledgements, and parents' packets, to the other cores. Their queue delays acknowledgements past capacity, which slows the senders. So no limit on the scheduler's turns was built.
- **Threads keep off full receive cores.**

| Build | 10,000 slow: Gbit/s | Failed | 800 fast: Gbit/s | Failed |
|---|--:|--:|--:|--:|
| Before | 7.9; 3.6 | 7,103; 12,977 | 21.7; 15.7 | 1; 239 |
| Frugal, with the note | 13.5; 7.7 | 1,667; 7,716 | | |
| And helpers | 12.1; 7.9 | 0; 3,213 | 19.7; **4.3** | 0; 1 |
| And threads kept off, helpers chosen by loss, and no whole window at once; on a busy host | 12.2; 7.9 | 0; 923 | 24.1; 17.1 | 0; 13 |
| That without helpers | 11.7 | 2,156 | | |
| And a table of positions four times as large, thinning from the start, and a gentler start | 17.1; 10.7 | 0; 768 | 24.1; 20.7 | 0; 3 |
| That with interrupts every 200 µs, from 50: 1.62 s/GB, from 1.77 | 17.7 | 0 | | |
| That with workers under `SCHED_BATCH` instead. Not kept | 16.8 | 0 | | |
| As it stands, on a very busy host | 14.6; 9.3 | 0; 213 | 23.9; 20.4 | 0; 4 |

The first and last rows have a patch of 2 GB, and the others 500 MB. The flood reached only 2.8 million where 10.7 and 17.1 Gbit/s were kept. Changes that share a row were not measured apart.

## Wrong guesses

- We blamed the 4.3 Gbit/s on the new window. The sockets were empty: the worker was runnable on a receive core, where it hardly ran.
- We took a full receive core for an overloaded one. Much of its time is interrupts, which shrink as it gets more to do. Loss is the better sign.
- We took the filter's table of 32,768 positions to be ample. A quarter of 10,000 connections shared a place, and their acknowledgements passed.
- Probing by a quarter whenever the queue was under 6 ms lost 16% in a simulated queue of 3 ms. Never probing left 53% of a line of 220 ms with 3% loss.

## The price

These are simulated. Frugal sending was not tried beside a real rival flow.

| Line | Usual | Frugal |
|---|--:|--:|
| Mean queue at 50 Mbit/s; at 3 Mbit/s | 7; 19 ms | 21; 32 ms |
| Share beside CUBIC, in queues of 40, 80 and 200 ms | 62, 39, 51% | 48, 30, 30% |
| Lost in a queue of 3 ms | 4.6% | 2.5% |

## What is left

- A quarter of the helpers' time goes to switching between the CPU map's thread and the worker.
- All kinds of attack at once kept 48% before [eviction got cheaper](bugs/all-kinds-of-attack-at-once.md), and 72 and 61% after, on busy hosts whose peace was slower. That proves no gain.
- Near HTTP players keep 72%, and 1,901 fail. Their acknowledgements are not handed over.
- The cold path is unchanged, at 1.4 to 1.7 s/GB.
- An edge's memory was said to keep rising through bursts of attack. Ten bursts of four floods of connections gave 268, 296, 310 and at last 320 MB, where it stayed.
  Eight bursts of seven kinds, each of which filled a table of 16,000, left 221, 238, 243, 251 and then 253-254 MiB.
