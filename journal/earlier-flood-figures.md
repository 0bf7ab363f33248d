# Earlier figures under floods

> [The manual](../docs/performance/flood.md) has today's figures.

Up to the last two sections, these are of 0.3.1 unless stated. Trials then had no verdicts and no fresh edges, and most floods fell short of their rate.
So they cannot be compared with today's rows. Figures that miss a goal are bold. Beside the share kept, the goals were that no download fails,
p99 at most doubles, and a newcomer has its first byte within 2 s.

```sh
cargo build --release
sudo benches/blind-flood.sh                                   # forged packets
sudo TMPDIR=/dev/shm LANES=2 PLAYERS='own http real nginx' benches/flood.sh 'kind/.*|one-address|uplink'
```

All run on [the rig](../docs/performance/rig.md), on virtual machines with 32 AMD EPYC CPUs. Unless a row says otherwise, the
edge has one worker, one receive CPU and XDP, and its cache is warm. Its 256 players each have a /24,
fetch one file of 16 MiB, check every byte, and give way to a new player. Goodput is measured for 3 s in
peace, and for 3 s once the attack has run for 3 s. MB is a million bytes, and times are in ms.

## Forged packets

The full flood is 2 million forged answers and 1 million false names a second. Attackers reach less on some runs, so each
figure has the millions a second that were *sent*. W + R is workers and receive CPUs. These ran on Zen 3 machines with nothing else on them,
though their hosts had other tenants. Bold marks a miss of the promise.

```sh
sudo TMPDIR=/dev/shm ridgeline lab bench --rig nic --attack-cores 16 --seconds 5 --workers W --receive-cores R PLAYERS
```

| Players | PLAYERS |
|---|---|
| Warm | `--turnover --players 256 --files 16` |
| Cold | `--cache cold --files 256 --players 16` |
| Real, cold | `--real-players --players 100 --files 128 --skew 0 --cache cold` |
| Crowd | `--players 10000 --file-size 1MiB --files 512 --via plain-http` |

### The default edge

An edge on four CPUs has two workers. `--as-installed` sets it up as [the guide](../docs/guides/deploy.md#setting-up) does, with two receive queues and no pinning.

| W + R | Players | Kept, % | MB/s in peace | Sent | Failed |
|---|---|--:|--:|--:|--:|
| 2 + 2 | Warm | 93; 78; 94 | 9,400-12,000 | 2.4; 2.7; 2.5 | 0 |
| | Warm, `--via plain-http` | 73; 91; 80 | 13,900-16,000 | 2.3; 2.1; 2.1 | **1**; 0; 0 |
| | The same, `--attack fake-roots=100000` | 80; **69**; 86 | 15,900-19,200 | 0.1 | 0 |
| | Real, cold, `--via plain-http` | 91 | 370 | 2.6 | 0 |
| | Cold, `--via plain-http` | **55; 47; 31** | 820-980 | 2.3; 2.7; 2.5 | 0; **1; 1** |
| | Warm, all kinds of attack at once | **62; 64; 60** | 9,600-11,100 | 1.7; 1.8; 1.8 | 0 |
| | Warm, `--attack scattered=20000` | 74; 71; 72 | 10,100-11,800 | 0.01-0.02 | 0 |
| 3 + 3 | Crowd, pinned | 90; 81; 77 | 19,700-22,400 | 1.9; 1.8; 1.9 | **1; 4; 5** |

[All kinds](bugs/all-kinds-of-attack-at-once.md) are those of the row `flood/all-kinds`. They left one worker with one receive CPU **53%**
in one run. [Scattered bots](bugs/scattered-bots-take-a-worker.md) leave it **27 and 33%** in their first six seconds, and 75% after twelve.
With a receive queue on each of the four CPUs, two workers kept **45%** in one warm run.

### Other splits of the CPUs

Workers are pinned here.

| W + R | Players | Kept, % | MB/s in the flood | Sent | Failed |
|---|---|--:|--:|--:|--:|
| 2 + 2 | Real, cold | 95; 82; 92 | 300-350 | 2.5; 2.3; 2.7 | 0 |
| | Cold | **40; 45; 38** | 370-410 | 2.6; 2.6; 2.5 | 0 |
| | Crowd | **69; 63**; 78 | 11,500-13,800 | 2.8; 2.9; 2.8 | **2,559; 519; 716** |
| 3 + 1 | Warm | **58; 16**; 77 | 1,200-6,500 | 2.4; 2.1; 2.6 | 0 |
| | Cold | **30; 26; 35** | 140-230 | 2.9; 2.5; 2.7 | 0; 0; **3** |
| | Real, cold | **57; 60; 66** | 210-240 | 2.8; 2.6; 3.1 | **1**; 0; 0 |
| 1 + 1 | Warm, `--target core` | 71; 82; 80 | 4,400-5,000 | 2.7; 2.7; 2.9 | 0 |

In other runs of these rows, the cold edge at 2 + 2 kept as little as **34%**, the crowd up to 90%, and the core relay **64** to 83%.
3 + 1 kept **25** to **40%** cold, and **56** to 76% with real players.

One receive CPU loses half of all packets before the filter, parents' and SYNs included, two lose a quarter, and three a twentieth. The journal
works out what that allows for [a cold edge](bugs/flood-starves-a-cold-edge.md) and for [a crowd](bugs/flood-fails-downloads.md).

### One worker, and other floods

These are of 0.3.0, with `-- --attack-cores 16 --seconds 3` on a Zen 3. Attackers sent 2.3 to 2.8 million, and 1.9 to 2.5 at four shared CPUs. Rows are
measured from a second into the attack, or three for real players, 100 of whom do not fill the worker.

| Edge | Players | Goal | Kept, % | MB/s in peace | p99, times | First byte | Failed |
|---|---|--:|--:|--:|--:|--:|--:|
| Two receive CPUs | Real | 90 | 98; 98; 99 | 368 | | 1,297 | 0 |
| | Fast | 90 | **78**; 92; **88** | 7,740 | 1.3 | 341 | 0 |
| One receive CPU | Real | 85 | **83**; 85; **80** | 369 | | **4,108** | 0 |
| | Fast | 85 | **79; 76; 63** | 7,486 | **3.9** | **2,276** | 0 |
| Four CPUs that all do both | 10,000 fast | 65 | **32; 48; 42** | 7,169 | **2.05** | **6,202** | 0 |
| Two workers, two receive CPUs | 10,000 fast | 65 | 65; 75; 74 | 8,197 | 1.7 | **9,144** | **6; 6; 16** |
| Two receive CPUs, plain HTTP | Fast | 90 | 102; **88**; 92 | 9,217 | 3.4 | 3,056 | 0 |
| One receive CPU, plain HTTP | Real | 85 | **77; 82; 81** | 371 | | 8,031 | **3; 4; 2** |
| | Fast | 85 | **48; 59; 59** | 9,327 | 7.6 | 5,002 | **7; 1; 3** |
| In peace, with every registry replica flooded | Fast | 95 | **63; 78; 66** | 6,267 | 1.5 | 170 | 0 |
| One receive CPU, only `replays` | Fast | 85 | **70; 74; 72** | 7,845 | **4.3** | **2,365** | 0 |
| The same, only `hellos` (SYNs) | Fast | 85 | **71; 57; 71** | 7,475 | **4.0** | **2,763** | 0 |
| All kinds at once, a third of the bytes cold | Fast | 70 | **33; 23; 10** | 2,479 | **Never** | **6,846** | **0; 0; 8** |

The last three are rows of `flood.sh`, and were sent 1.9 to 3 million. No forged packet reaches the edge in the registry's row, so
its loss is probably the attackers' load on the machine, which every row bears. For plain HTTP, the limits on times apply only to
medians: downloads' medians at most doubled.
p99, against that in peace, and the first byte are of the worst run. Real players' slowest downloads outlast a trial, so they have no p99.
With 10,000 players the slowest first byte takes 4 s in peace too. They get 16-28 Gbit/s from four shared CPUs and 37-49 from two
and two, against the target of 25.

These are single runs on an idle Zen 5, with 2.4 to 3 million sent:

| Row of `blind-flood.sh` | Kept, % | Failed |
|---|--:|--:|
| Two receive CPUs by plain HTTP, real players | 99 | 0 |
| 10,000 by plain HTTP: four shared CPUs; two and two | **64**; 92 | 0; **882** |
| 10,000 real players at 0.5-1 Mbit/s, two and two | 87 | **19** |
| One receive CPU, cold, with parents on a link of their own (timed too early) | 138 | 0 |
| A flooded origin, with one receive CPU | **69** | 0 |
| One receive CPU without XDP | **3** | **131** |

## Other attacks

The [rig](../docs/performance/rig.md#attacks) describes the kinds, and `benches/flood.sh list` gives each row's options. Two rows ran at
once, each on 16 CPUs of a Zen 3. Each share kept, in percent, is one run, and peace itself moves by a quarter between
runs. The goal is 85%, and 70% for the last two rows. No download from Ridgeline failed.

*Sent* is what attackers reached, in thousands a second: bots can send only as fast as the edge reads. *p99*, in times
that in peace, and *first byte* are the worst of the fast players' runs.

| Attack | Sent | Our client | Plain HTTP | Real players | nginx | p99 | First byte |
|---|--:|--:|--:|--:|--:|--:|--:|
| `bots` | 55 | **80**; 92; 90 | **82**; 94; **78** | 107 | | 1.3 | 1,038 |
| `turncoats` | 88 | **74**; **81**; 95 | **75**; **72**; 86 | 106 | | **3.2** | **2,060** |
| `nonces` | 55 | **80**; **77**; **84** | 86; 89; **69** | **81** | | 1.6 | 1,005 |
| `unread` | 53 | 90; 95; **81** | **82**; 99; **84** | 98 | | 1.3 | 1,242 |
| `sweep`, with twice the memory in files | 53 | **78** | 94 | 102 | | 1.0 | 1,025 |
| `connections` | 12 | 91; 86; 93 | 92; 89; 99 | 90 | 100; 101; 109 | 1.3 | 215 |
| `handshakes` | 8 | **78**; **84**; 88 | 109; 88; **78** | 95 | **22; 21; 22** | 1.5 | 1,014 |
| `slow-readers` | 8 | 106; 95; **78** | **80**; **84**; **75** | 85 | 102; 102; 88 | 1.4 | 1,228 |
| `missing-urls` | 8 | **78**; **75**; **73** | 88; **80**; **81** | 92 | 97; 91; 90 | 1.4 | 221 |
| `scattered`, from 16,384 /24s | 9 | **61**; **64**; **69** | **76**; **59**; **65** | **36** | **7; 5; 6** | **6.2** | **2,631** |
| `mimics` | <0.1 | 97; 88; 90 | 112; 102; 102 | 93 | | 1.1 | 47 |
| `one-prefix` | <0.1 | 98; 85; 103 | 88; 87; 100 | 94 | | 1.2 | 63 |
| `spread-mimics` | 1.9 | **78**; **73**; **73** | **80**; **70**; **83** | **84** | | 1.5 | 50 |
| `refetch`, on a full uplink | <0.1 | 100 | 100 | **69** | | 1.0 | 32 |
| `drops`, behind a full link to the core relay | <0.1 | 102 | 90 | | | 1.8 | 455 |
| `tiny-ranges`, the same | 0.2 | 99 | 110 | | | 1.1 | 487 |
| `small-files` | 1.3 | 115 | 88 | | | 1.1 | 45 |
| `dishonest-child`, on a core relay | 0.2 | **84** | | | | 0.7 | **2,427** |
| `spread-mimics` on a full uplink | 0.3 | 74 | 76 | 70 | | 1.4 | 42 |
| A bot of each kind at 1,000 players' address | 2.8 | **67**; 70 | **69**; **54** | | | 1.8 | 128 |

- **Fast players** fill the worker in peace, with 5,400 to 7,900 MB/s by our client and 6,400 to 9,800 by plain HTTP,
  except where a link, small files or a core relay's edges are the limit.
- **Real players**, 400 of them, fill the receive CPU with 1,100 to 1,300 MB/s. Their slowest first byte is 1.5 to
  **2.5 s** in peace, and up to **6.4 s** under attack.
- **`spread-mimics`** cannot be told from players, and its 100 networks are due 28% of the edge.
- **nginx** 1.31 serves plain HTTP from the page cache, with 5,200 to 7,100 MB/s in peace. It has deferred accepts and
  short time-outs, and nftables holds each /24 to five new connections a second, which would shut out a carrier's players.
  Under `scattered`, over 270 of its downloads failed in each run.

## A dishonest parent

`ridgeline lab relay faults`, three runs of 0.2.0 on loopback. An edge is saturated with misses, and one of its two
parents misbehaves. Shares are of the same run's rate with honest parents. No download failed.

| The parent | MB/s | Kept | p99 | Longest stall |
|---|--:|--:|--:|--:|
| Is honest | 1,299; 1,084; 1,334 | | 217; 294; 194 | 207 |
| Alters data | 1,242; 1,223; 1,255 | 96%; 113%; 94% | 246; 261; 237 | 202 |
| Invents roots | 1,179; 1,202; 1,264 | 91%; 111%; 95% | 294; 261; 286 | 208 |
| Says "not found" | 1,266; 1,019; 1,306 | 97%; 94%; 98% | 257; 354; 234 | 192 |
| Stalls | 1,096; 1,048; 1,150 | 84%; 97%; 86% | **1,479; 1,476; 1,445** | 1,540 |

## On the way to 0.4.0

### Plain HTTP, and other attacks

A run marked *busy* had a host that often held the machine's cores back, so it settles nothing. The others ran before each worker had CPUs of its own.

| Row | Floors | Gbit/s | Kept | Failed | First byte p99, s | Outcome |
|---|---|--:|--:|--:|--:|---|
| `target/10000-http` | 20 and 17.5 Gbit/s | 18.6; 13.5 | 73% | 0; 56 | 1.7; 4.3 | Missed |
| | | 21.2; 12.6 | 60% | 0; 308 | 1.3; 5.7 | Busy. The players' cores were full in peace |
| `target/800-http` | 19 Gbit/s; 90% kept | 23.4; 21.5 | 92% | 0; 1 | 0.2; 3.2 | Missed, by that download |
| `flood/crowd-http` | 96 Gbit/s; 80% kept | Not run; 90.4 | | 1,128 | 6.0 | Missed |
| | | 97.7; 78.7 | 81% | 0; 3,395 | 1.5; 7.0 | Busy |
| `flood/cold-http` | 4.6 Gbit/s; 70% kept | 8.2; 5.1 | 63% | 0; 0 | 0.4; 0.5 | Missed |
| | | 7.7; 3.7 | 49% | 0; 0 | 0.1; 2.3 | Busy |
| `flood/cold-card` | 6.4 Gbit/s; 80% kept | Not run; 5.4 | | 0 | 0.4 | Missed |
| | | 6.6; 4.4 | 67% | 0; 0 | 0.2; 0.5 | Busy |
| `flood/all-kinds` | 61 Gbit/s; 80% kept | 86.1; 40.3 | 47% | 0; 0 | 0.1; 0.6 | Missed |
| | | 72.2; 35.8 | 50% | 0; 0 | 0.2; 0.5 | Busy. The players' cores were full in peace |
| `flood/core -- --via tcp` | 32 Gbit/s; 80% kept | 52.9; 32.8 | 62% | 0; 0 | 0.8; 1.1 | Busy |
| `region/one-flooded` | 20 Gbit/s in peace; the region keeps 95% | 22.9; 19.0 | 98% | 0; 11 | 0.2; 5.0 | Busy. The flood reached 2.7 million |

The rig's receive queues lose 27% or more of all packets in these floods. The journal has [what that allows](helpers-in-shifts.md#what-is-left).

### Last measured on an earlier build of 0.4.0

These ran on a host that often held the machine's cores back, so their peace is slow.

| Row | Floors | Gbit/s | Kept | Failed | First byte p99, s | Outcome |
|---|---|--:|--:|--:|--:|---|
| `flood/cold` | 5 Gbit/s; 70% kept | 6.4; 5.2 | 81% | 0; 0 | 0.7; 0.3 | Met |
| `region/spread` | 20 Gbit/s in peace; 95% kept | 24.0; 23.3 | 97% | 0; 0 | 0.2; 1.2 | Met |

## Single runs shortly before 0.4.0

These are rows of `ridgeline lab rows` on a Zen 3. Pairs are peace and attack. A *busy* run had a host that often held the cores back, so it settles nothing.

| Row | Players | Goal under the flood | Gbit/s | Kept | Failed | Note |
|---|---|---|--:|--:|--:|---|
| `target/10000-http` | 10,000 real, plain HTTP | 17.5 Gbit/s, and 20 in peace | **18.6; 13.5** | 73% | 0; **56** | |
| | | | 21.2; **12.6** | 60% | 0; **308** | Busy |
| `target/800-http` | 800 real, plain HTTP | 19 Gbit/s, 90% | 23.4; 21.5 | 92% | 0; **1** | |
| `flood/crowd-http` | 10,000 near, plain HTTP | 96 Gbit/s, 80% | Not run; **90.4** | | **1,128** | |
| | | | 97.7; **78.7** | 81% | 0; **3,395** | Busy |
| `flood/cold` | 16 near, empty cache | 5 Gbit/s, 70% | 6.4; 5.2 | 81% | 0; 0 | Busy, so peace was slow. [Earlier runs](parents-queue.md#figures) kept **26-53%** |
| `flood/cold-http` | The same, plain HTTP | 4.6 Gbit/s, 70% | 8.2; 5.1 | **63%** | 0; 0 | |
| | | | 7.7; **3.7** | **49%** | 0; 0 | Busy |
| `flood/cold-card` | 16 near, a queue for parents | 6.4 Gbit/s, 80% | Not run; **5.4** | | 0 | |
| | | | 6.6; **4.4** | **67%** | 0; 0 | Busy |
| `flood/core -- --via tcp` | 256 near, behind a core relay on two cores | 32 Gbit/s, 80% | 61.7; 41.3 | **67%** | 0; 0 | |
| | | | 52.9; 32.8 | **62%** | 0; 0 | Busy |
| `flood/core` | The same | The same | 24.8; **8.6** | **35%** | 0; 0 | Invalid: the host took up to 47% of the cores |
| `region/one-flooded` | 800 real, plain HTTP | The region keeps 95% | 22.9; 19.0 | 98% | 0; **11** | Busy. The flood reached 2.7 million |
| `region/spread` | The same, an eighth of the flood | 95% | 24.0; 23.3 | 97% | 0; 0 | Busy |

In `flood/all-kinds` by TCP, relays of 0.3.1 kept 56% and 51%: 55.0 of 98.9 Gbit/s, and 49.5 of 97.6.

## Runs of 0.4.0

[The manual's](../docs/performance/flood.md) ranges come from these, all on Zen 3 machines. Each cell has the runs in order. The last three are of `2ecd5b36`, on one machine.
Where there are four, the first is of an earlier commit on another. No download failed in peace.

| Row | Gbit/s in peace | In the flood | Kept, % | Failed | Invalid |
|---|--:|--:|--:|--:|---|
| `target/10000-http` | 20.7; 18.4; 18.7; 22.8 | 14.5; 11.5; 13.2; 15.0 | 69.8; 62; 70; 66 | 147; 248; 613; 145 | The second |
| `target/800-http` | 23.5; 23.4; 23.5; 23.5 | 19.8; 18.0; 18.9; 22.0 | 84; 77; 80; 94 | 16; 20; 20; 1 | The third |
| `flood/warm-http` | 144.7; 134.6; 135.1 | 69.8; 80.0; 71.8 | 48; 59; 53 | 0; 1; 0 | |
| `flood/crowd-http` | 118.5; 126.2; 110.7; 110.8 | 107.1; 99.7; 89.0; 103.4 | 90; 79; 80; 93 | 2,963; 2,588; 2,654; 2,301 | |
| `flood/cold` | 8.9; 4.4; 6.0; 5.3 | 4.9; 2.7; 2.9; 4.6 | 55; 61; 47; 87 | 0 | |
| `flood/cold-http` | 7.8; 9.0; 6.5; 6.5 | 3.0; 4.2; 2.9; 4.4 | 38; 47; 44; 67 | 0 | |
| `flood/cold-card` | 7.3; 7.4; 6.7; 6.9 | 5.7; 4.4; 4.3; 4.2 | 78; 59; 64; 61 | 0 | |
| `flood/three-workers` | 120.1; 119.0; 123.5 | 36.2; 24.1; 38.2 | 30; 20; 31 | 0 | |
| `flood/three-workers-cold` | 7.9; 7.3; 8.6 | 1.8; 1.5; 2.6 | 23; 20; 30 | 0 | |
| `flood/core -- --via tcp` | 54.9; 59.5; 58.2; 32.6 | 36.9; 39.6; 41.3; 16.8 | 67; 66; 71; 51 | 0 | The fourth |
| `flood/all-kinds-two-cores` | 56.0; 59.0; 62.4 | 21.1; 19.3; 16.6 | 38; 33; 27 | 0 | |
| `flood/scattered` | 61.8; 48.2; 59.4 | 15.2; 8.5; 13.9 | 25; 18; 23 | 1; 17; 3 | |

0.3.1's older figures for two rows were higher, at 73-91% and 27-33%. So the two versions' relays ran in turn, on one more machine. Every run was valid.
0.3.1 misses them too under today's rig, and its spread is wider than the difference.

| Row | Relays | Gbit/s in peace | In the flood | Kept, % | Failed |
|---|---|--:|--:|--:|--:|
| `flood/warm-http` | 0.3.1 | 143.0; 133.6; 134.5 | 72.8; 42.4; 80.8 | 51; 32; 60 | 2; 10; 2 |
| | 0.4.0 | 151.0; 135.6; 136.9 | 54.7; 56.1; 56.1 | 36; 41; 41 | 2; 7; 4 |
| `flood/scattered` | 0.3.1 | 62.3; 57.8; 65.7 | 13.9; 19.8; 14.1 | 22; 34; 21 | 0 |
| | 0.4.0 | 55.3; 56.4; 58.2 | 15.6; 13.0; 12.5 | 28; 23; 21 | 0 |

## The manual's figures of 0.4.0

These are ranges of three runs of 0.4.0, on a virtual machine with 32 AMD Zen 3 cores (family 25, model 1) and Linux 6.18. Pairs are peace and flood, and misses are bold.
Our client uses datagrams. The journal has [each run, beside 0.3.1](target-beside-0.3.1.md).

| Row | Floors | Gbit/s | Kept | Failed | First byte p99, s | Outcome |
|---|---|--:|--:|--:|--:|---|
| `target/10000-tenth-cold` | As `target/10000` in the flood | 20.0-20.7; **13.9-15.4** | **67**-77% | 0-**1**; **26-51** | 0.9; 1.1-1.2 | Invalid: the players' cores were full in peace, and two floods reached only 2.5-2.6 million. It is far under its floor even so |
| `target/2500-uplink` | 22.5 Gbit/s in each | 23.6-23.7; **22.4**-23.2 | 95-98% | 0; 0-**1** | 0.5-0.6; 1.0-1.2 | Invalid: the flood reached 2.5-2.7 million, and the players' cores were full in it, and once in peace |
| `target/800` | 20 Gbit/s; 90% kept | 24.4; 21.3-21.6 | **87-89%** | 0; 0 | 0.5-0.6; 0.6-0.9 | Missed twice. The best run is invalid, since its flood reached 2.8 million |
| `half/5000` | As `target/10000`, of 12 Gbit/s | 11.9; 11.0-11.1 | 93-94% | 0; 0 | 0.7; 0.8-0.9 | Met in all three |

[In turn with 0.4.0](cost-of-the-fixes-in-0.5.md#with-that-cause-mended), this version gave as much, with no failed download. In the flood `target/800` gave 20.8-21.4 Gbit/s.
`half/5000` gave 9.8-11.5, and so missed its 90% in two runs of four. It was met in [four others](bugs/a-slow-players-repairs-were-lost-again-and-again.md).

By TCP, one run of `target/800` on a slightly earlier build gave 23.2 and 20.0 Gbit/s, and so kept **86%**. None failed, and the first byte's p99 was 0.5 and 2.1 s.

### Last measured on 0.3.1

Our client used TCP in these.

| Row | Floors | Gbit/s | Kept | Failed | First byte p99, s | Outcome |
|---|---|--:|--:|--:|--:|---|
| `half/400` | 10 Gbit/s; 90% kept | 9.2; 6.8 | 75% | 0; 3 | 1.9; 7.2 | Missed |

### Forged packets

| Row | Players | Goal under the flood | Gbit/s | Kept | Failed | Outcome |
|---|---|---|--:|--:|--:|---|
| `target/10000-http` | 10,000 real, plain HTTP | 17.5 Gbit/s, and 20 in peace | **18.4**-22.8; **11.5-15.0** | 62-70% | 0; **145-613** | Missed in 3. In a fourth the flood reached 2.7 million |
| `target/800-http` | 800 real, plain HTTP | 19 Gbit/s, 90% | 23.4-23.5; **18.0**-22.0 | **77**-94% | 0; **1-20** | Missed in 3. In a fourth the players' cores were full |
| `flood/crowd-http` | 10,000 near, plain HTTP | 96 Gbit/s, 80% | 111-126; **89**-107 | **79**-93% | 0; **2,301-2,963** | Missed in 4 |
| `flood/cold` | 16 near, empty cache | 5 Gbit/s, 70% | 4.4-8.9; **2.7-4.9** | **47**-87% | 0; 0 | Missed in 4 |
| `flood/cold-http` | The same, plain HTTP | 4.6 Gbit/s, 70% | 6.5-9.0; **2.9-4.4** | **38-67%** | 0; 0 | Missed in 4 |
| `flood/cold-card` | 16 near, a queue for parents | 6.4 Gbit/s, 80% | 6.7-7.4; **4.2-5.7** | **59-78%** | 0; 0 | Missed in 4 |
| `flood/three-workers-cold` | 16 near, three workers and one receive core, empty cache | 3.7 Gbit/s, 70% | 7.3-8.6; **1.5-2.6** | **20-30%** | 0; 0 | Missed in 3 |
| `flood/core` | 256 near, behind a core relay on two cores | 32 Gbit/s, 80% | 52.2; 40.7 | **78%** | 0; 0 | Missed in 1 |
| `flood/core -- --via tcp` | The same | The same | 54.9-59.5; 36.9-41.3 | **66-71%** | 0; 0 | Missed in 3. A fourth kept **51%** while the host took 14% of the cores |
| `region/one-flooded` | 800 real, plain HTTP | The region keeps 95% | 23.5; 20.4 | 98% | 0; **5** | One invalid run: the flood reached 2.8 million |
| `region/spread` | The same, an eighth of the flood | 95% | 23.4; 23.1 | 99% | 0; 0 | Met in 1 |

The journal has [each run](#runs-of-040). So few say little about the worst case. [Builds shortly before 0.4.0](#single-runs-shortly-before-040) kept as little as
60% in `target/10000-http` and 26% in `flood/cold`, some on a busy host.

No region of eight edges has been flooded. Its rows measure one edge, and `region/one-flooded` counts seven more as if in peace.

### All kinds of attack at once

`flood/all-kinds` has 256 near players with our own client, and nineteen [kinds of attack](../docs/performance/rig.md#attacks). Its goal is 61 Gbit/s and 80%.
These ran on one machine unless stated. No download failed.

| Attack | Gbit/s | Kept |
|---|--:|--:|
| All kinds | 98.9; **56.9** | **57%** |
| | 99.7; **41.3** | **41%** |
| | 95.6; **56.8** | **59%** |
| The same, on a second such machine | 110.2; **55.9** | **51%** |
| All kinds, players by TCP | 94.8; **54.9** | **58%** |
| | 111.3; 66.2 | **59%** |
| Only its 2.7 million forged packets a second | 100.2; 75.0 | 75% |
| Only its 6,700 bots that ask for junk or never read | 99.3; 78.8 | 79% |
| Only its 20,000 connections a second | 92.8; 69.7 | 75% |
| All but the forged packets | 91.7; 61.7 | 67% |

### An edge on two cores

It has one worker, one receive core and 256 near players. The goal is 30 Gbit/s and 70%.

| Row | Attack | Gbit/s | Kept | Failed | Runs |
|---|---|--:|--:|--:|--:|
| `flood/all-kinds-two-cores` | All kinds | 56-62; **17-21** | **27-38%** | 0; 0 | 3 |
