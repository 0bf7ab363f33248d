# A crowd that 32 cores can carry

## The problem

10,000 whole clients at 1-5 Mbit/s took 19.5 cores of a Zen 3, or 6.7 s/GB. No run of `target/10000` was valid, and 50 Gbit/s was out of reach.
A profile gave writing to the TUN device 25%, reading sockets 20%, the client 23%, the lines 17%, and hashing only 9%.

## The options

Each was a prototype, measured on 2,500 players in peace.

| Crowd | Cores | Verdict |
|---|--:|---|
| Whole clients | 4.9 | |
| The same, with no hashing | 4.8 | No gain, and it would need a switch in the code that verifies |
| The same, with mailboxes for sockets | 3.1 | Too little |
| Lean players, and a few whole clients | 1.6 | Chosen. At 10,000 players it is 3.6-4.1 times cheaper |

## The design

Content is compared once, where it leaves the wire, and never copied again. What decides an edge's load is the stream of requests, so that comes from the
client's own code. The client needed no switch for this: a frame's missing bytes always counted as zeros, and a segment of empty frames now shares one static block.
A lean player takes only that block as content, so bytes that nobody compared end the trial.

The prototype flattered the edge in two ways. It asked for its bulletin and its binding at once, and never for the key, so its first byte's p99 was 470 ms against the
clients' 597. And it had a read-ahead of its own. Both now follow the client, and a trial checks its lean players against its whole ones.
