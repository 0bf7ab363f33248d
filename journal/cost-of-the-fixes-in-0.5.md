# What the fixes since 0.4.0 cost

`ridgeline lab rows ROW --repeats 1`, for `c038b9fa` (0.4.0) and `a9390a25` in turn, on a virtual machine with 32 AMD Zen 3 cores
(family 25, model 1). Each build used its own rig and players. The later rig touches its memory and has the edge frame its files
before a trial, which favours it. Pairs are peace and flood.

| Row | Build | Gbit/s | Failed | Processor s/GB | Flood, million/s | Outcome |
|---|---|--:|--:|--:|--:|---|
| `half/5000` | 0.4.0 | 9.7; 4.8 | 2; 43 | 1.40; 3.19 | 1.5 | Missed. It was the machine's first run |
| | | 11.9; 11.3 | 0; 0 | 0.72; 1.20 | 1.5 | Met |
| | | 11.9; 11.2 | 0; 0 | 0.82; 1.27 | 1.5 | Met |
| | Later | 11.9; 10.9 | 0; 1 | 0.78; 1.26 | 1.5 | Missed |
| | | 11.9; 10.1 | 0; 1 | 0.75; 1.47 | 1.5 | Missed. The host held the machine back |
| | | 11.9; 10.9 | 0; 1 | 0.77; 1.33 | 1.5 | Missed |
| `target/800` | 0.4.0 | 21.2; 20.9 | 0; 1 | 0.89; 1.01 | 2.9 | Invalid |
| | | 24.4; 20.6 | 0; 0 | 0.48; 1.10 | 2.75 | Invalid |
| | | 24.1; 21.5 | 0; 0 | 0.50; 1.01 | 3.0 | Missed |
| | Later | 24.2; 22.7 | 0; 0 | 0.51; 0.90 | 3.0 | Met |
| | | 23.9; 20.4 | 0; 0 | 0.52; 1.13 | 2.8 | Invalid |
| | | 24.1; 20.7 | 0; 0 | 0.48; 1.06 | 3.0 | Missed |

Peace costs the same, and `target/800` is within the spread of its runs. In the flood `half/5000` is about 3% slower than 0.4.0's two
good runs, and one download failed in every run. [The cause](bugs/a-slow-players-repairs-were-lost-again-and-again.md) was found later. Single runs of `31ab92f0` and `d10d5a7f` on another
machine [had no failure](bugs/a-hellos-wait-counted-as-distance.md).

## With that cause mended

The same for `c038b9fa` and `95d3706b`, on such a machine. Each cell has a warm-up and then three runs. No download failed in any.

| Row | Build | Peace, Gbit/s | Flood, Gbit/s | Outcome |
|---|---|---|---|---|
| `half/5000` | 0.4.0 | 11.7, 11.7, 11.9, 11.9 | 11.1, 11.1, 10.4, 10.9 | The third missed 90% of the lines |
| | Later | 11.7, 11.9, 11.9, 11.9 | 9.8, 10.6, 11.1, 11.5 | The first two missed that. The host held the first back |
| `target/800` | 0.4.0 | 22.2, 23.5, 23.5, 24.2 | 14.7, 14.6, 21.0, 21.4 | The first two are invalid, and the others missed 90% kept |
| | Later | 22.1, 23.1, 24.2, 24.2 | 20.8, 21.1, 21.4, 21.3 | The same |

The builds do not differ by more than their runs do.
