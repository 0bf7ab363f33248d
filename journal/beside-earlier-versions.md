# Beside earlier versions

These figures compare 0.3.1 and 0.3.0 with the version before each. [Performance](../docs/performance/README.md) has today's, and the methods.
Misses are bold.

## 0.3.1 beside 0.3.0, in peace

Medians and ranges of three runs in turn, on a Zen 3. The first three rows are `lab bench --rig nic --no-flood --seconds 4` with one worker, and the rest `benches/updates.sh packs`.

| Work | 0.3.1 | 0.3.0 |
|---|--:|--:|
| Warm, MB/s (`--turnover --players 48 --files 8`) | 3,770 (3,421-3,869) | 3,862 (3,652-3,874) |
| Cold, MB/s (`--cache cold --files 128 --players 16`) | 409 (399-417) | 371 (220-384) |
| First byte in those, p99, ms: warm; cold | 34 (33-36); 245 (237-295) | 33 (33-34); 346 (276-437) |
| Installing 1 GB, s | 1.70 (1.66-1.72) | 1.44 (1.43-1.51) |
| Updating it, s | 1.78 (1.45-2.08) | 1.21 (1.21-2.03) |
| Updating again at once, with nothing to do, s | 0.24 (0.23-0.29) | 0.04 |
| Publishing it again unchanged, s | 2.07 (1.97-2.23) | 1.36 (1.29-1.51) |

## 0.3.1 beside 0.3.0, in the flood

W + R is workers and receiving CPUs. Workers are pinned here, and the two versions ran in turn, both under today's benchmark, with `--relay-program`.

| W + R | Players | Kept, % | MB/s in the flood | Sent | Failed | 0.3.0: kept | MB/s | Sent | Failed |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 2 + 2 | Real, cold | 95; 82; 92 | 300-350 | 2.5; 2.3; 2.7 | 0 | 94; 95; 93 | 340-350 | 2.5; 3.1; 2.7 | 0 |
| | Cold | **40; 45; 38** | 370-410 | 2.6; 2.6; 2.5 | 0 | 41; 41; 36 | 350-450 | 2.3; 2.9; 2.9 | 0 |
| | Crowd | **69; 63**; 78 | 11,500-13,800 | 2.8; 2.9; 2.8 | **2,559; 519; 716** | 98; 67; 85 | 12,100-13,800 | 2.4; 2.8; 2.4 | 2,577; 2,576; 2,090 |
| 3 + 1 | Warm | **58; 16**; 77 | 1,200-6,500 | 2.4; 2.1; 2.6 | 0 | 37; 65; 72 | 2,900-7,600 | 2.1; 2.7; 2.8 | 0 |
| | Cold | **30; 26; 35** | 140-230 | 2.9; 2.5; 2.7 | 0; 0; **3** | 48; 40; 26 | 210-270 | 2.4; 3.0; 2.7 | 0 |
| | Real, cold | **57; 60; 66** | 210-240 | 2.8; 2.6; 3.1 | **1**; 0; 0 | 63; 61; 53 | 190-230 | 2.5; 2.9; 2.9 | 0 |
| 1 + 1 | Warm, `--target core` | 71; 82; 80 | 4,400-5,000 | 2.7; 2.7; 2.9 | 0 | 20; 22; 60 | 1,000-3,000 | 3.0; 2.6; 2.1 | 0 |

The host held the machine's cores back most in our second runs and in 0.3.0's first. 3 + 1 was 0.3.0's default. There were other runs of these rows,
in which the cold edge at 2 + 2 kept as little as **34%**, the crowd up to 90%, the core **64** to 83%, and 3 + 1 **25** to **40%** cold and **56** to 76% with real players.

## 0.3.0 beside 0.2.0

| Work | Goal | Result |
|---|--:|--:|
| Real players by TCP: bytes for each second of CPU time, times 0.2.0 | 3.6 | 4.1 |
| Real players who use three edges at once | 3.6 times 0.2.0 | **2.3**, at 85% of their rate |
| Four lossy links keep their rate | As in 0.2.0 | Three do; one has **87.8%** for 89.6 |

For real players, 0.2.0 took 5.02 CPU seconds for each GB (4.93-5.32). The frontend's `limits` went from 75 constants to 37.

| Kept in the flood, % | 0.3.0 | 0.2.0 |
|---|--:|--:|
| One receiving CPU, real players | **83**; 85; **80** | 52; 48; 46, and 3-7 downloads failed |
| One receiving CPU, players at no distance | **79; 76; 63** | 71; 76; 62 |
| Four CPUs that all do both jobs, 10,000 players at no distance | **32; 48; 42** | 43; 33; 38 |

The two ran in turn on a Zen 3. 0.3.0 was sent 1.9 to 2.8 million packets a second, and 0.2.0 up to 3 million.
