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

There is no comparison for 10,000 players. All six runs with 0.3.1's relays ended in "Too many open files". Whether the rig or the relays ran out was not looked into.
