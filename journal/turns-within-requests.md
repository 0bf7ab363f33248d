# A turn can end within a request

## The problem

On a full worker, downloads that had begun went 5 s without a segment, while the first byte's p99 was under a second. 1,000 slow players behind
`serve.uplink_mbit = 300` show it cheaply. There no session went 3 s without content, so the player was being sent frames that it could not use yet.

| Cause | Change |
|---|---|
| A request has 75 frames, and a turn about 23. The player took the rest for lost and asked again. Both were served, and the first answer seemed to pass other requests, which were then repeated too | A request that was lately in line, or being fetched, goes back to waiting when its frames pause |
| A repair waited at the edge behind seconds of other asks | It goes first, once the player has been told that those are in line |
| Requests in line filled the window, so the repair was not even sent | A segment's worth of repairs needs no room in the window then |

## What they gained

Single runs on a Zen 3. The host of the first column's `tokens/overload` was slower, and an earlier one gave 77% and 1,011.

| Row | Before | With the first two changes |
|---|--:|--:|
| `tokens/overload`: goodput kept; failed | 64%; 2,215 | 86%; 214 |
| `tokens/forged-frames`: of the lines; failed | 76%; 18 | 95%; 0 |
| `target/10000-tenth-cold` in the flood: Gbit/s; failed | 15.0; 149, and on a slow host 9.3; 794 | 15.1; 70 |

The two were not measured apart. The third took the small case from 14 and 27 failures to 7, on a Zen 5 so busy that the players' CPUs were full.

## Policers and rivals

| Symptom | Cause | Change | After |
|---|---|---|---|
| A stall of over a second in one download of 24, behind a tight policer | A request covered 340 ms. Its loss showed only at its end, and the repair waited out the next | A line that is held down and has overflowed gets requests of one burst | The longest of 30 simulated stalls fell from 789 to 282 ms |
| 6.1-6.7% waste behind a policer (simulated) | Each probe added a quarter | 16% after a cycle that overflowed by itself | 4.8-5.5%. `lab link` went from 9% to 7%, start included |
| 1% of the line in one of six runs beside BBR, in a queue of 20 ms | Probably this: the allowance for three frames went by the player's own rate, and so grew until it hid the rival's queue | It goes by the line's rate | The worst of six simulated runs in a queue of 10 ms rose from 6% to 16% |

Short requests have a price. At 2 Mbit/s and a round trip of up to 5 ms, the simulated policer drops 70 to 80 frames for each 100 that pass, where it dropped 22 to 68. Such a download tries TCP within seconds.

**What failed.** Taking an epoch that loses most of its frames for an overrun did not shorten the stall. Not letting the rate fade beside rivals gained two points, and could keep a pace too high for a line that had slowed.
In a queue of 4 ms the simulated BBR still leaves 3%, though Linux's left 30-36%.

## The rig

Six forging CPUs are full at 2.7 million frames a second, mostly with the kernel's copies. After their runs were judged invalid for that, the rows with 800 players got a seventh, which makes the flood harder.
More copies of each frame would have needed no CPU, but might have been cheaper for the edge. With eight, and one CPU for the wire, one run on a busy host kept only 58%.

With a tenth of the bytes cold, the flooded workers spend 70% of their time in the kernel. 13% is where a spin lock is released, and we have not found which.

## Beside 0.3.1

[The target, beside 0.3.1](target-beside-0.3.1.md) has the runs.
