# The target, beside 0.3.1

The relays of 0.3.1 (`676a0022`) and of 0.4.0 (`dbda5bed`) ran in turn, three times each, on one virtual machine with 32 Zen 3 cores and Linux 6.18.
The players are 0.4.0's in both, and use TCP with the older relays. [The manual](../docs/performance/rows.md) has the method.

```sh
sudo ridgeline lab rows target/10000 target/10000-tenth-cold target/800 target/2500-uplink half/5000 --beside OLD_PROGRAM
```

Each cell has the three runs in order.

| Row | Relays | Gbit/s in peace | In the flood | Failed in peace | In the flood | Million packets a second | Valid runs |
|---|---|--:|--:|--:|--:|--:|--:|
| `half/5000` | 0.3.1 | 3.6; 3.7; 3.8 | 1.3; 1.1; 1.3 | 2,633; 1,629; 1,026 | 6,380; 7,676; 5,807 | 1.5 | 3 |
| | 0.4.0 | 11.9; 11.9; 11.9 | 11.0; 11.1; 11.1 | 0 | 0 | 1.5 | 3 |
| `target/800` | 0.3.1 | 19.9; 20.2; 20.5 | 13.3; 11.3; 12.6 | 0 | 27; 246; 46 | 3.0 | 3 |
| | 0.4.0 | 24.4; 24.4; 24.4 | 21.6; 21.5; 21.3 | 0 | 0 | 2.8; 3.0; 2.9 | 2 |
| `target/2500-uplink` | 0.3.1 | 19.8; 18.3; 19.6 | 15.0; 16.0; 14.9 | 5; 1; 0 | 2,488; 1,607; 2,491 | 3.0 | 1 |
| | 0.4.0 | 23.6; 23.6; 23.7 | 23.2; 22.7; 22.4 | 0 | 1; 0; 0 | 2.7; 2.6; 2.5 | 0 |
| `target/10000` | 0.4.0 | 23.6; 23.8; 23.5 | 18.8; 18.7; 19.2 | 0 | 0; 1; 0 | 2.6 | 0 |
| `target/10000-tenth-cold` | 0.4.0 | 20.7; 20.0; 20.0 | 13.9; 15.4; 15.2 | 0; 1; 0 | 51; 44; 26 | 2.5; 3.0; 2.6 | 0 |

In `target/2500-uplink` the older relays met the stronger flood, which flatters 0.4.0.

## 10,000 players

All six of those runs with 10,000 players and 0.3.1's relays ended in "Too many open files". It was the rig that ran out: in a repeat it held 20,000 descriptors, the machine's
limit, and the edge 13,791. All players are in one process, and each tries UDP as well as TCP. With `--via tcp`, which is what 0.3.1's own client does, the row finishes.

```sh
sudo ridgeline lab rows target/10000 --repeats 1 -- --relay-program OLD_PROGRAM --via tcp
```

0.3.1 then ran in turn with 0.4.0 (`2ecd5b36`) on two more such machines, A and B. It was also given the settings that an operator might try.

| Machine | Relays | Gbit/s in peace | In the flood | Failed in peace | In the flood | Million packets a second | Valid runs |
|---|---|--:|--:|--:|--:|--:|--:|
| A | 0.3.1 | 8.2; 5.0; 6.4 | 2.8; 0.8; 2.4 | 3,344; 3,420; 5,599 | 12,053; 14,237; 13,029 | 3.0 | The second |
| | 0.3.1, `--interrupt-interval 500` | 6.8; 6.0; 7.1 | 1.8; 1.2; 2.1 | 4,534; 6,598; 3,487 | 13,648; 15,905; 13,429 | 3.0 | The second |
| | The same, and `serve.uplink_mbit=10000` | 6.3; 5.7; 5.0 | 2.7; 1.0; 1.3 | 2,229; 3,998; 7,736 | 12,419; 12,560; 12,628 | 3.0 | 0 |
| | 0.4.0 | 20.5; 21.3; 23.7 | 14.7; 14.3; 20.9 | 0 | 4; 0; 0 | 2.4; 2.2; 3.1 | 0 |
| | 0.4.0, `--interrupt-interval 500` | 20.5; 20.6; 23.5 | 14.7; 15.1; 21.9 | 0 | 25; 5; 0 | 2.2; 2.4; 2.9 | 0 |
| B | 0.3.1, `serve.uplink_mbit=4000` | 3.4; 3.6; 0.9 | 2.0; 2.5; 0.2 | 1,012; 49; 7,529 | 9,326; 11,107; 9,278 | 3.0; 3.0; 1.4 | The first |
| | 0.3.1, one worker and three receive cores | Broken; broken; 3.6 | 0.7 | 9,756 | 9,357 | 1.7 | 0 |
| | 0.4.0 | 4.1; broken; 5.1 | 20.0; broken; 9.4 | 1,276; broken; 127 | 1; broken; 271 | 2.7; broken; 1.9 | 0 |

- **No setting saved 0.3.1.** On A its receive cores were full in peace. Its invalid runs there are those in which some players still ran out of descriptors, which adds to their failures.
- **0.4.0's runs on A are invalid** because the players' cores were 93-100% busy. Four of the six also met a much weaker flood than 0.3.1 did. The host kept the machine's CPUs waiting
  for 195, 40 and 2 s in all, in rounds of about 280 s, and the figures are best in the last.
- **On B, 0.4.0's trial in peace collapsed or broke each time, and the cause is not known.** In the first the rig's lines ran 190 ms late, on a quiet host. "Broken" is "Too many open files" again.
  In the third round the host took 19-46% of the edge's cores in the floods.
