# Helpers work in shifts

## The problem

With [helpers](receiving.md), 10,000 slow HTTP players still kept only 65% in the flood, and about a thousand downloads failed. In a simulation the same sender
kept 95% of its lines while 45% of its acknowledgements were lost, so the fault was not the congestion control's.

The scheduler's statistics showed it. A helper's kernel thread was woken after each poll of a receive queue, and pushed the worker off its core 7,000 times a second. The workers
waited to run for 70% of the time, and three sockets in ten had nothing to send. A dry socket then passed every acknowledgement, which took still more from the workers.

## What each change gave

Single runs of `target/10000-http` on a Zen 3, in peace and under 3 million forged packets a second. Each row adds to the one above. Rows with the same letter ran on one machine, and machines differ by a tenth or more.

| Build | Gbit/s | Lost in the flood's queue | Failed |
|---|--:|--:|--:|
| A: before | 15.7; 10.2 | 50% | 0; 1,049 |
| B: a time-out stops doubling at a second | 18.2; 11.2 | 42% | 0; 266 |
| C: half of the helpers take all acknowledgements for 4 ms, then the other half | 16.3; 11.5 | 34% | 2; 69 |
| C: one look at the socket for each burst, and a dry socket awaits only its last acknowledgement | 18.6; 13.5 | 27% | 0; 56 |
| C: that with bursts of 13 packets, from 10. Three times as many were sent again. Not kept | 16.7; 12.5 | 38% | 0; 76 |
| D: bursts of 10, and each worker has its own core. On a very busy host | 21.2; 12.6 | 44% | 0; 308 |

The first change cut stalled downloads from 676 to 94, and does nothing for the rate in peace. Shifts cut the switches from 14,000 a second to about 2,000, and the receive cores' time in
waking helpers from 9% to 1%. They also freed time that nobody used: both workers stayed on one core while the other was up to 60% idle.
With a core each, neither core was over 3% idle, and 2% of sockets were dry in peace, from 12%. In the flood three in ten still were. That build has yet to run on a quiet host.

Up to 19 of the failures in C were refusals. The worker estimated its rate from the turns that it gave, and gave few while the crowd used up earlier ones. It now counts what it sends too, and D had no refusal.

## Why turns are not slowed when the queue loses packets

In the flood, players' acknowledgements are a sixth of what arrives. Stopping every download would leave the queue overrun, so slower turns would lose goodput and save few newcomers.
In peace the queue loses about 3% with these players. The helpers share the workers' cores and go first, so more acknowledgements already mean fewer turns.

## What is left

A forged frame costs the rig's receive cores 0.6 to 0.7 µs. A quarter of that is the filter, with the first touch of the frame, and over a third is freeing a page that an attacker's
core allocated, which a real driver recycles. So two cores cannot take 3 million frames and a crowd's acknowledgements, whatever the filter does.

- A newcomer fails if five SYNs are lost in a row. At 27% that is 14 in 10,000, and an edge cannot make a peer try again.
- Rows whose peace takes three of the four cores can keep about 70% at best: the cold edge, near crowds and all kinds at once.
- Near players' acknowledgements are not handed over. They take 0.45 cores, and by our sums the full workers would lose a quarter of their rate to them.
