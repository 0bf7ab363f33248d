# The datagram send path: copy, in long turns

## The problem

The goal was twice one nginx worker from one edge core. The first datagram face reached 3,563 MB/s
beside nginx's 2,703, and with turns of 15 asks it fell to 2,638 beside 2,582. A profile of the worker
showed where a segment's time goes:

| Share | Work |
|---|---|
| 22% | Copying from the cache into the packet |
| 14% | Waking the receiving process, which exists only on loopback |
| 8% | Zeroing the packet's pages first (`init_on_alloc`) |
| 5% | Finding the segment and counting references: cache misses |
| most of the rest | The kernel's work for each send of at most 64 KB: routing, allocation, delivery |

nginx pays for neither the first nor the third: `sendfile` lends it the page cache.

## Options

Each was tried with no protocol around it (`experiments/send-path`), on a 32-core Zen 5 VM whose other
cores were busy. Repeats moved by 20%, so only large differences count.

| Way | MB/s, each run |
|---|---|
| `sendmsg` with GSO, turns of 6 segments | 3,041; 3,032 |
| Turns of 15 | 3,187; 3,990 |
| Turns of 45 | 3,639; 4,407 |
| The same in one `sendmmsg` | 3,792; 4,228 |
| 1,412-byte datagrams, two pieces each | 4,056; 3,676 |
| The same, copied together first | 4,267; 3,602 |
| `vmsplice` and `splice`, with no copy | 3,606; 4,028; 4,090, beside 3,762; 3,465; 3,757 for `sendmsg` |

## What failed

I expected splicing to double the rate. It gained about 7%. A packet holds 17 pieces of pages and a
pipe does not join neighbouring ones, so a send carries two segments instead of three and takes three
system calls. At Ethernet's size each header is a piece too, and a send would carry eight datagrams.
The cache also reuses its slots, and a queued packet would see the new bytes. So the gain would have
been small, risky and confined to loopback.

## The choice

Plain `sendmsg` with GSO, straight from the cache. What mattered was how much goes to one asker at a
time, so a turn is up to 45 asks, and pullers on short paths keep that much asked for. Beside nginx that
still falls well short of twice: the bare loop above does not reach it either. Turns shrink to 3 as a class's line grows, or 10,000 players would each wait a second.

For small files the cost is the number of sends. The kernel lets the last datagram of a send be
shorter, so a file's binding now leaves at the end of its segment's send.

With GRO at the receiver, datagram size hardly matters.
