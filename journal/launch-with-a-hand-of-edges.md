# A launch at full size, with a hand of edges

## The question

On one machine, with eight edges a region, [the hand of edges](a-hand-of-edges.md) ends a launch at 1.14 times the limit. Does that hold with 110 edges a region,
where a random draw leaves some edges with twice their share, and where 50 cores and three origins feed them? And where does the time go then, beside nginx?
One machine cannot say: 3,300 launchers alone need about 200 processors.

## The first runs

These are of `b84f0373`, by `ridgeline lab launch --regions 5 --edges 110 --spare 10`, one run each. The workload and the limit are those of [0.5.0's table](launch-at-full-size.md).
There were 195 virtual machines with three EPYC processors, and their host took 9 to 22% of their time. No download failed.
**No run is valid,** nginx's included: 20 to 37 machines were slow, and they touched 14 to 39% of the players.

| Seconds: half; 90%; the last | Ours | nginx | Ours, with faults and a flood |
|---|--:|--:|--:|
| The channel's move reaches relays | 2.8; 3.0; 3.3 | | 2.6; 2.7; 2.8 |
| Cores are filled | 40; 53; 59 | 7; 12; 14 | 48; 57; 61 |
| Edges are filled | 59; 64; 70 | 16; 25; 36 | 63; 68; 74 |
| Downloads have begun | 4.2; 6.5; 14 | 5.5; 7.8; 17 | 4.1; 6.3; 12 |
| **Players have finished** | **68.2; 72.9; 103** | **68.0; 74.2; 92** | **73.7; 78.2; 84.5** |
| Those whom no slow machine touched | 68.1; 72.5; 81.1 | 67.7; 72.7; 80.1 | 73.5; 78.1; 84.5 |
| The limit | 63.0 | 63.0 | 68.3 |
| The last, over the limit: all; untouched | 1.64; 1.29 | 1.47; 1.27 | 1.24; 1.24 |

| Until 90% had finished | Ours | nginx | With faults |
|---|--:|--:|--:|
| Sending: edges' uplinks in use | 88% | 84% | 82% |
| Computing: the machines of edges; of players; of cores | 39; 40; 16% | 40; 31; 9% | 46; 36; 16% |
| On disk. The files were in memory | 0 | 0 | 0 |
| A player's time: beginning; receiving at its line's rate; waiting for edges; installing | 2.7; 42; 55; 0.7% | 4.2; 41; 54; 0% | 2.3; 39; 58; 0.9% |
| Bytes from abroad; beyond the need | 0.4; 2.5% | 0; 0 | 0.3; 2.6% |
| Edges that a typical player contacts: at home; abroad | 6; 8 | 1; 0 | 6; 8 |
| Sessions of the busiest edge, over the median | 1.3 | 1.0 | 1.3 |

The waiting is that of a full uplink, which is the limit. So the choice of edges holds at this size, and we tie with an nginx whose players are dealt out perfectly.

**Why the last were last.** Of the slowest 33, 29 were on slow machines or served from them. The five slowest had lines of 10 Mbit/s, and got 3 to 5 for most of the launch.
Such a player needs two thirds of its line throughout, so it cannot make up for an even share.

**What costs the median.** An edge that stands still loses its uplink's time for good, since it keeps little in the link's queue. nginx's sockets go on sending.

| Edges, in fifths by the time that their host took | Ours: taken | Uplink in use from 30 to 55 s | nginx: taken | In use |
|---|--:|--:|--:|--:|
| The soundest | 1-5% | 98.6% | 0-4% | 99.6% |
| The fourth | 12-28% | 97.4% | 11-25% | 99.4% |
| The slowest | 28-69% | 82.6% | 25-50% | 97.4% |

We had guessed that three processors in place of two would end the slow machines. They did not: even idle machines lost 7 to 17% of their time.

## The second runs

These are of `71c606c1`. By then edges told players their share, about half of the players went first, moved asks cost no bytes, and an edge that was held up kept a queue for its uplink.
There were 81 machines with eight processors: the steadiest of 100, by the time that their host took in a probe of 10 s before any launch. No download failed.
**Only the run with faults is valid.** Slow machines touched 15% of our players in the calm one, and 55% of nginx's.

| Seconds: half; 90%; the last | Ours | nginx | Ours, with faults and a flood |
|---|--:|--:|--:|
| The channel's move reaches relays | 2.2; 2.5; 2.8 | | 2.4; 2.6; 2.8 |
| Cores are filled | 34; 42; 56 | 7; 12; 13 | 37; 55; 60 |
| Edges are filled | 53; 57; 63 | 15; 20; 32 | 56; 61; 66 |
| Downloads have begun | 4.4; 7.5; 15 | 5.3; 7.3; 11 | 4.2; 7.1; 13 |
| **Players have finished** | **61.0; 69.4; 82.2** | **67.1; 70.3; 77.5** | **65.4; 74.2; 79.4** |
| 99% of them | 72.5 | 73.7 | 77.2 |
| Those whom no slow machine touched | 61.0; 69.3; 79.7 | 67.1; 69.8; 73.8 | 65.3; 74.2; 79.4 |
| The last, over the limit | 1.30 | 1.23 | 1.16 |

| Until 90% had finished | Ours | nginx | With faults |
|---|--:|--:|--:|
| Sending: edges' uplinks in use | 92% | 89% | 86% |
| Computing: the machines of edges; of players; of cores | 29; 28; 8% | 31; 28; 5% | 34; 26; 7% |
| A player's time: beginning; receiving; waiting for edges; installing | 3.5; 46; 50; 0.5% | 3.8; 42; 54; 0% | 2.9; 43; 54; 0.5% |
| Bytes from abroad; beyond the need | 2.8; 2.2% | 0; 0 | 2.7; 2.0% |

Uplinks were now 97 to 98% used in every region. The slowest 33 mostly waited for others. The last five had lines of 10 Mbit/s and got under 4.5 for 30 to 40 s, and one of them took everything from abroad.

## The third runs

These are of `2e847cf3`. Small lines now kept going first, and an edge abroad had to beat those at home. The slow starts had a cause of their own:
each page of the table of 600 members was paced as a whole segment, so a new install's pace collapsed. There were 87 machines, chosen as before. No download failed.
**Both of our runs are valid.** nginx's is not, since slow machines touched 30% of its players. They touched 4 and 6% of ours.

| Seconds: half; 90%; the last | Ours | nginx | Ours, with 30 players for each of 110 edges |
|---|--:|--:|--:|
| The channel's move reaches relays | 2.4; 2.6; 2.7 | | 2.6; 2.6; 2.7 |
| Cores are filled | 36; 45; 46 | 5; 11; 12 | 38; 47; 47 |
| Edges are filled | 51; 54; 59 | 15; 21; 33 | 49; 51; 53 |
| Downloads have begun | 3.7; 5.9; 8.8 | 5.3; 7.3; 13 | 3.5; 5.9; 7.2 |
| **Players have finished** | **58.5; 67.7; 72.9** | **67.1; 70.7; 79.7** | **57.4; 66.9; 73.3** |
| Those whom no slow machine touched | 58.5; 67.7; 72.9 | 67.1; 69.9; 74.0 | 57.3; 66.9; 73.3 |
| The last, over the limit of 63.0 | 1.16 | 1.27 | 1.16 |

| Until 90% had finished | Ours | nginx | 30 for each edge |
|---|--:|--:|--:|
| Sending: edges' uplinks in use | 94% | 89% | 95% |
| Computing: the machines of edges; of players; of cores | 26; 24; 8% | 28; 23; 5% | 11; 17; 3% |
| A player's time: beginning; receiving; waiting for edges; installing | 2.1; 48; 50; 0.4% | 3.8; 42; 54; 0% | 1.9; 48; 50; 0.5% |
| Bytes from abroad; beyond the need | 1.3; 1.5% | 0; 0 | 1.0; 1.9% |
| A player's stalls of over a second, in all: typical; slowest 1% | 0; 7.4 s | 0; 0 | 0; 6.3 s |

**Why the last were last.** All of the slowest 33 waited for others. The last five had lines of 20 Mbit/s, got 3.5 while others went first, and 17 afterwards.

**What stands in the way now.** The last player is 9.9 s past the limit. Players start over 5 s and need a second to begin, so uplinks are 83% used in the first 10 s: that is 1.7 s.
A full uplink reads 98.4%, which is 1 s. Installing takes 0.3 s, and proofs and duplicates about as much. The rest is the tail, in which the players who are left cannot fill the uplinks.
The stalls cost no time while others fill the uplink, but their cause is not known.

## The fourth runs

The questions: do the stalls end at full size once a reader's first segments may pass its later asks? Does a mirror's overflow work among 550 edges, where few
players share an edge's word? And what do 0.5.0, and a crowd that is half of its launchers, take under this very command, on machines as good as ours had?

These are of `5d577ba2`, on 81 machines, whose hosts took 15 to 18% of the edges' and players' time. No download failed. **Neither run is valid:** slow machines touched 13 and 39% of the players.

| Seconds: half; 90%; the last | Calm | `--shape overflow` |
|---|--:|--:|
| The channel's move reaches relays | 2.2; 2.4; 2.6 | 2.4; 2.4; 2.6 |
| Cores are filled | 36; 43; 47 | 59; 70; 77 |
| Edges are filled | 51; 54; 61 | 87; 94; 105 |
| Downloads have begun | 3.7; 6.0; 8.4 | 4.3; 6.9; 8.9 |
| **Players have finished** | **58.5; 68.0; 73.4** | **85.4; 102.8; 112.8** |
| Those whom no slow machine touched | 58.5; 68.1; 73.4 | 86.6; 102.7; 112.7 |
| The limit; the last over it | 63.0; 1.17 | 48.5; **2.3** |
| Sending: edges' uplinks in use, until 90% had finished | 94% | 95% |
| Computing: the machines of edges; of players; of cores | 28; 27; 8% | 26; 27; 8% |
| A player's time: beginning; receiving; waiting for edges; installing | 2.1; 47; 50; 0.4% | 2.2; 33; 65; 0.3% |
| Bytes from abroad; beyond the need | 1.8; 1.6% | 2.8; 2.0% |
| Edges contacted at home: typical; slowest 1%; most | 6; 6; 9 | 6; 6; 8 |
| A player's stalls of over a second, in all: typical; slowest 1% | 0; 5.6 s | 3.1; 15 s |
| What the mirror carried; the copies that it fetched | | 32%; 2.4 |

**The calm launch** is as before. Of the slowest 33, 31 waited for others. One player in a hundred contacted eight edges at home, and now six. The stalls are shorter, and have not ended.

**The overflow failed at this size,** where 72 players on one machine took 1.22 times the limit. The mirror should have carried two thirds. Nineteen players in twenty used it,
but the last ones got 1 to 4 Mbit/s of their 10 for 80 s. Slow machines do not explain that, since the untouched were as late. [The launcher's entry](mirrors-in-the-launcher.md) goes on from here.

**The third question is not answered.** Launches of 0.5.0, of a mixed crowd and of nginx ran to their ends, but their results were lost: the machines were given up before the copy of the results was checked, and it had failed.

## The overflow again

Launchers now wait longer for a cold mirror, and the lab's mirror has a shield in each region. Both were changed by reckoning. Is the overflow now carried at full size, and if not, why do launchers leave the mirror?

The lost launches ran again too. All five are one run each on the same 98 machines, and ours are of `47ae259d`. No download failed.

| Seconds: half; 90%; the last | Calm | nginx | Half of the launchers are of 0.5.0 | 0.5.0 throughout | `--shape overflow` |
|---|--:|--:|--:|--:|--:|
| Valid; players whom a slow machine touched | **No;** 14% | **No;** 23% | Yes; 1% | Yes; 0.1% | **No;** 94% |
| The channel's move reaches relays | 2.4; 2.6; 2.7 | | 2.4; 2.6; 2.8 | 2.4; 2.6; 2.9 | 2.9; 3.0; 3.3 |
| Cores are filled | 36; 41; 50 | 5; 11; 12 | 27; 31; 41 | 21; 30; 31 | 13; 23; 28 |
| Edges are filled | 50; 53; 62 | 14; 20; 41 | 51; 57; 64 | 61; 77; 97 | 46; 49; 57 |
| Downloads have begun | 3.7; 5.9; 7.2 | 5.2; 7.5; 12 | 4.3; 6.9; 12 | 5.1; 7.6; 13 | 4.3; 6.9; 12 |
| **Players have finished** | **57.9; 67.6; 71.8** | **66.9; 70.2; 84.1** | **62.4; 71.9; 97.2** | **86.6; 103.9; 130.4** | **39.7; 55.5; 81.0** |
| Those whom no slow machine touched | 57.8; 67.5; 71.8 | 66.9; 69.8; 73.7 | 62.4; 72.0; 97.2 | 86.6; 103.9; 130.4 | 53.4; 56.7; 62.8 |
| The limit; the last over it | 63.0; 1.14 | 63.0; 1.34 | 63.0; 1.54 | 63.0; 2.07 | 48.5; 1.67 |
| Sending: edges' uplinks in use, until 90% had finished | 94% | 89% | 90% | 63% | 90% |
| Computing: the machines of edges; of players; of cores | 24; 21; 8% | 28; 21; 5% | 25; 24; 7% | 19; 20; 7% | 35; 54; 14% |
| A player's time: beginning; receiving; waiting for edges; installing | 2.1; 48; 50; 0.4% | 3.9; 42; 54; 0% | 3.1; 46; 50; 0.6% | 3.4; 35; 61; 0.6% | 4.6; 71; 24; 0.8% |
| Bytes from abroad; beyond the need | 1.1; 1.5% | 0; 0 | 32; 3.4% | 54; 5.0% | 1.2; 1.5% |
| A player's stalls of over a second, in all: typical; slowest 1% | 0; 3.3 s | 0; 0 | 0; 16 s | 7.4; 32 s | 2.4; 24 s |
| Of the slowest 33, those who waited for others; who had a slow machine | 27; 6 | 0; 33 | 33; 0 | 33; 0 | 0; 33 |

**The mirror now carries its part:** 67%, for 1.0 copies, and 99% of the players had finished by 62.8 s, which is 1.30 times the limit. Launchers left it 178 times, always for want of an answer.
The last still took 1.67 times the limit, and the run cannot say whose fault that is. The machines that stood in for the mirror lost 6% of its packets, and the players' machines were 54% busy.
A valid run needs more machines for both. The launcher and the lab's mirror changed together, so neither gain is known by itself.
