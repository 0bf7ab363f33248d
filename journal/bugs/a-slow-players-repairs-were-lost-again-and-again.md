# In a flood, a slow player's repairs were lost again and again

**How it showed.** `half/5000` failed [one download in each of three runs](../cost-of-the-fixes-in-0.5.md).

**Cause.** A build that logged each wait of over 2 s showed a long tail, of which a failure at 5 s is the end. It is a different player each time.
The edge's link loses a quarter or more of what arrives. A player sends more copies of its requests once it is sure of losses, and it is sure only while answers are prompt.
On a line of 1 to 5 Mbit/s its own queue can prevent that for good. Such a player sent each new request once:

1. A request for a burst is lost, with the repair of one frame that the reader waits for.
2. The burst is repeated with three copies. The repair is too short for that, and goes under a new number, once.
3. If that is lost too, it waits for the next burst, about 0.6 s later. Answers to repeats do not end the back-off, so each time-out is longer.

Those rules are the same in 0.4.0. Its tail was not logged.

**Fix.** After a request has had no answer, the next three sends have at least three copies.

The flooded trial of `half/5000` alone, on 32 Zen 3 cores. One build ran four times with the rule off and four times with it on, in turn.

| | Off | On |
|---|--:|--:|
| Waits of over 2 s | 61; 119; 63; 47 | 18; 17; 37; 23 |
| Over 3 s | 5; 16; 8; 2 | 0; 0; 0; 1 |
| The longest, s | 4.6; failed; 4.9; 3.8 | 2.8; 2.5; 2.8; 3.0 |
| Gbit/s | 11.2; 10.2; 11.0; 11.2 | 11.0; 11.3; 10.1; 11.3 |
| Lost by the link, % | 24; 41; 31; 25 | 28; 24; 32; 30 |
| Failed after [a pause of 3 s](a-hellos-wait-counted-as-distance.md), in peace | 177; 132; 167; 45 | 84; 190; 66; 99 |
| Goodput from 2 to 10 s after that, % | 64; 64; 88; 89 | 72; 66; 80; 77 |

The host held the machine back for 45 s in the second round with the rule off. Eight earlier runs without the rule had longest waits of 2.5 to 4.3 s, and no failure.

Then the row itself, in turn with 0.4.0 on a machine of that kind: `ridgeline lab rows half/5000 --repeats 1`. Each build used its own rig, and no download failed in peace.

| | 0.4.0 (`c038b9fa`) | Fixed (`19507248`) |
|---|--:|--:|
| Gbit/s in peace | 10.2; 11.9; 11.9; 11.9 | 11.9 in each |
| In the flood | 4.9; 10.7; 11.4; 11.0 | 11.2; 11.2; 11.3; 11.1 |
| Failed in the flood | 58; 0; 0; 0 | 0 in each |
| Outcome | Missed; missed; met; met | Met in each |

The first run of 0.4.0 was the machine's first, and the host held its second back for 15 s. A host that is busy enough can still lengthen the tail.

**Also tried.**

- The rig warms the edge from the first player's address, which might have left that in debt. Warming from another changed nothing.
- Giving those sends all the copies of a repeat, which are twice the usual and one more, cut the simulated tail about as much. But it sends more in a heavy flood, and one simulated line that loses 60% of its requests fell to 89.7% of its rate, where 90 is required.

**Test.** `a_light_flood_stalls_none_of_many_slow_downloads_for_a_second`.

**Cost.** Up to six more small datagrams for each request that has no answer.

Found by: runs in turn with 0.4.0.
