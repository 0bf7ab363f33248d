# Two flooded rows, beside 0.4.0

0.4.0 (`c038b9fa`) and a later build (`fb843417`) ran in turn, three times each, on one virtual machine with 32 Zen 3 cores (family 25, model 1). Each used its own rig and players.

```sh
sudo ridgeline lab rows target/800-http flood/cold --repeats 1
```

Each cell has the three runs in order. No download failed in peace.

| Row | Build | Gbit/s in peace | In the flood | Kept, % | Failed in the flood | Outcome |
|---|---|--:|--:|--:|--:|---|
| `target/800-http` | 0.4.0 | 23.3; 23.4; 23.4 | 21.8; 19.8; 19.0 | 94; 85; 81 | 5; 10; 8 | Missed; missed; invalid |
| | Later | 23.5; 23.5; 23.1 | 21.6; 21.3; 16.9 | 92; 91; 73 | 2; 5; 17 | Invalid; missed; invalid |
| `flood/cold` | 0.4.0 | 8.26; 6.96; 7.24 | 4.07; 4.02; 3.25 | 49; 58; 45 | 0 | Missed |
| | Later | 7.60; 6.42; 5.89 | 3.95; 3.98; 2.69 | 52; 62; 46 | 0 | Missed; missed; invalid |

The host grew busier. It kept the machine's CPUs waiting for 4, 27 and 52 s in the rounds of 0.4.0, and for 3, 14 and 56 s in the later build's, each of about 93 s.
The invalid runs had lines that ran 1.2 ms late, players' cores that were 90-94% busy, or a flood of only 2.8 million packets a second.

Under the flood the builds are alike in the first two rounds, and the later one is 11-17% slower in the third. **In peace its cold edge was 8 to 19% slower in every round.**
The ranges overlap, and the cause was not sought. `target/10000-http` was not run.
