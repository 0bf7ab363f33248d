# Replicas that are far apart, and bulletins that stay near

## The problem

With two replicas 270 ms apart the registry never started: a call had 1 s, and opening a link takes
three round trips before the question. In five regions 65-230 ms apart, a new player waited 480-765 ms for its
first byte, nine tenths of it for its bulletin.

## Elections

openraft fixes its time-outs at its start, and refuses writes once a majority's last answer is older than
the longest. It keeps one heartbeat in flight, so that answer can be two round trips old with no fault.

| Option | Why not, or why |
|---|---|
| Long time-outs for everyone | A leader in one data centre would be replaced in 3 s, not 0.6. |
| Measure first, then start openraft | Routes change, and replicas are added on other continents. |
| Restart openraft when the distance changes | Every restart has to pass the start-up rule. |
| Set its time-outs to the cap, and detect silence ourselves | Chosen. No read rests on its lease, so going around that is safe. |

A replica that finds the leader silent runs its own pre-vote. A voter that agrees marks the request as a
hand-over, which openraft lets through its lease. The round trip is the least of three probes. Probes get
10 s whatever the estimate, or it could never grow.

Two things cost more than the time-outs. The comparison of digests dropped its calls once a majority had
answered, which closed the links to the furthest replicas four times a second. And a replica made one read
at a time, so each nonce first waited out the read before. Reads now overlap, eight at a time.

## Local bulletins

| Option | Why not, or why |
|---|---|
| The leader grants replicas read leases, and waits for them before it acknowledges | Local reads would be linearizable, but a dead replica would hold up every revocation, and elections would have to wait leases out. |
| The same lease with no wait, and a shorter one for players | Two constants that must add up, and "not found" needs a rule of its own. |
| Players trust the edge's own lease | A lying edge could replay it. |
| The replica signs the age of its last confirmed read | Chosen. The player moves its nonce's time back, and every existing rule applies unchanged. |

The model checker shows that each weaker form breaks a promise: counting from the read's end, counting a
read that was not answered, ignoring the age, and leaving out the clocks' rates. The simulation at first
caught the first of these in 1 seed of 12, because it held bulletins only to revocations and to each other.
Held to the moment that any replica applied an entry, it catches it in 8.

Relays take no time from a local bulletin, though the arithmetic would allow it. A replica's virtual machine
can wake from a pause before its wall clock is put right, and P4 should not rest on one more clock.

We first let releases open on a local bulletin too. That broke the promise that a retired release does not
install, for as long as the retire took to reach the replica.

A new `get` process, on one busy machine with packets delayed through a TUN device (`first_byte`, 8 s a region):

| Region | Before: median, p99, ms | After | "Not found" before, after |
|---|---|---|---|
| Asia | 516, 884 | 130, 163 | 957, 931 |
| South America | 852, 996 | 124, 152 | 1,485, 743 |
| Europe | 768, 1,029 | 125, 170 | 1,299, 693 |
| West America | 563, 682 | 122, 192 | 1,194, 698 |
| East America | 659, 925 | 124, 168 | 1,211, 581 |

The leader began in Asia, 160 ms from a majority, and moved to East America, 80 ms from one.

## Leases when a far leader fails

`far_failover` kills or freezes the leader of five replicas at 400 ms and 2% loss, and notes how old three edges'
leases get. They lapse at 8 s. The machine was busy, and each row adds the change to the one above.

| Change | Faults | Median of the oldest lease: before; after, s | Faults in which one lapsed |
|---|--:|--:|--:|
| None | 25 | 3.6; 6.3 | 4 |
| Slow rounds start every 500 ms, not every second | 16 | 3.1; 6.4 | 2 |
| **A replica waits out the whole election before it refuses a nonce** | 54 | 3.0; 5.7 | 7 |
| While rounds fail, the last parent that answered is asked too. Not kept | 36 | 3.1; 5.7 | 6 |

The margin grew, and the tail did not shrink. We guessed that an edge leaves a good parent for a cold one just as the
registry recovers, but the last row says otherwise. The cause of the tail was not found.
