# Long lines, and wide botnets

Figures are single runs on 10 or 20 cores of a busy machine, where repeats differ by a third. So each cause
was confirmed by a profile or a counter.

## The problem

After [one account for each payer](one-account.md), ten times capacity kept half of its goodput by plain
HTTP. With our client it kept a quarter, and thousands of downloads broke. At 70% load there were stalls of
2.2 s.

## The stalls were the lab's

Capacity was measured with players who each kept to one of two edges, and so was the sum of their rates. The
surge was then dealt out evenly. The edge behind the rig is much the slower on misses, and got more than it
could serve. The new build had looked worse than 0.2.0 because its measured sum had grown. Capacity is now
measured with players who are dealt out as the surge's are: 1,288 MB/s in place of 1,844, and the longest
stall fell from 1,215 to 105 ms.

## What a crowd cost

| Cause | Seen as | Change |
|---|---|---|
| Each waiting connection woke five times a second to read a clock, and was settled as often | Timers, polls and charges were a fifth of the worker at 9,000 players | It wakes when a sign of life is due, and is settled once a second |
| A player who waited for turns looked slow, so its payloads were copied in 64 KB writes | Goodput decayed from 2,300 to 900 MB/s as the surge went on | A socket that keeps up is fast |
| A newcomer's three records each waited a lap | Of 10,000 players, 2,496 failed in peace, at 999 MB/s | A few asks need no turn: none failed, at 3,283 MB/s |
| A debtor's pause was stored as a share of the edge | Two downloads of 7,375 got nothing for 20 s. Found by reading, and shown by a test | It is stored as a time |

Turns of 4,000 HTTP players, on one core:

| Longest turn | Lap | Overdue after | MB/s |
|---|---|---|--:|
| 1 MiB | 1 s | 1.5 s | 3,405 |
| 1 MiB | 4 s | 4.5 s | 5,430 |
| 4 MiB | 4 s | 4.5 s | 3,575 |
| 8 MiB | Any | 4.5 s | 6,347 |
| (33 players) | | | 4,517-5,356 |

A socket that has waited is out of the processor's caches, and short turns pay for that more often. We chose
4 MiB, and a lap of 2.5 s for HTTP: longer stalls would meet the 10 s after which some libraries give up.
Our own client looks for another edge after 3.5 s, and released ones cannot be changed, so its lap stays 1 s.

## One bot in each of 16,384 networks

No such address wasted enough to be in debt, and every connection was a newcomer's, which goes first. Players
kept 0.2%.

| Option | Verdict |
|---|---|
| Put all strangers in debt together | Every honest newcomer would queue behind the bots. Not built |
| Raise the price of waste while there is much | A player in mid-handshake is briefly in the red, and would be demoted. Not built |
| Addresses that have only wasted share a sixteenth, and the rest are closed unread | 33%. Accepting and closing took a third of the worker |
| **The same, and the filter holds back for 10 s an address that finds no room** | Chosen |

A first ration of zero let a connection through every 3 s, and the filter's table of 65,536 debts lost a fifth
of them to collisions. Both are mended. Addresses that never repeat remain a gap: nothing tells them from players
until they have cost a connection. A token for returning players would protect only our own client.

## A wrong guess

Some runs fall to a third of their rate with the worker half idle, in peace too. We suspected the scheduler. It is
the rig: once the core that receives for the players is full, handshakes take 17 ms, the edge takes its players for
distant ones and paces them in small sends, and those keep that core full. Rows need 16 cores, which give it two.

## What is still short

On an idle machine most floods of bots or connections leave 75 to 95%, against a goal of 85. Under `nonces` and
`missing-urls` the calls that send to players still have 75 to 76% of the worker's samples, as they do under
`one-prefix`, which costs next to nothing. We tried charging a debtor four times its measured time: their share became 73 and 76%,
so we left it. What remains is spread over accepting, closing, allocating and the receive core, none above 2%.

With real players on a full uplink, `refetch` left 69%, and its one address got about 400 MB/s. Such players spend their turns
outside the line, so the bots take what looks like spare room. This was seen last, and no remedy was tried.

With 1,000 relays the lab pinned all 100 cores to one processor, and their leases lapsed on an idle Zen 3. With 200
relays, rounds took a quarter of that processor, and in 0.2.0 under a sixth. The cores are now spread. The capacity
that is then measured, 48 MB/s, is a tenth of what the surge got, so that row needs a longer warm-up.
