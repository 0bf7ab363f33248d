# A region is one cache

Overtaken in part: how a player adds and changes edges is now [a hand of edges](a-hand-of-edges.md).

## The problem

With 600 relays in five regions, edges fetched 77% of the bytes that they delivered, because each player
drew one edge at random. When a region went dark, half of its new players failed. Without a `region`
setting, 23 of 40 fetches went to a far edge.

## Nearness

| Option | Result |
|---|---|
| Rank single edges by round trip | Not built. A region's 110 edges differ only by noise, so players would disagree on the near set |
| Update a region's distance from every handshake | Not built. A player's own download fills its line's queue, and home would seem to move away |
| **Time two edges of every region at one moment** | Chosen. The probes go to the edges that would be asked anyway, so a first start loses no round trip |

The first version remembered a handshake that had outlasted an outage, 3.1 s, as its region's distance.
On real machines that kept the region's players abroad for half an hour. The simulation had no SYN that
succeeded late, and missed it.

## Content and load

Edges are ranked by weighted rendezvous hashing of each 16 MiB stripe. Load reports from edges were
rejected: a liar could attract traffic with them. Sizes stand in the launcher's settings, because a
node's signed record cannot gain a field while released launchers read it.

My wrong guess was that "busy" and up to four edges would spread hot content. Simulated, with 110 edges
and one 64 MiB file at 1.2 times their capacity:

| A player that gets too little | Links filled, if edges say "busy" | If they do not |
|---|--:|--:|
| Adds the stripe's next edge, up to four | 34% | 4% |
| **Also looks n times further down the ranking if it gets an nth of its line** | 96% | 96% |

An edge is "busy" only far past the point where players are slow, so the crowd settled at that
threshold. The price of the second rule is paid under overload alone: with 2,000 files, edges fetch 54%
of what they deliver there, against 34%.

## Asking twice

The first race ended only when one edge led by eight segments. Two equal edges never did, and 93% of a
file came twice. Now a queued ask is moved, and a rival has eight segments in which to get ahead.

On 24 real edges of three sizes at 1.2 times capacity, every link was full, but players had only 78% of
those bytes in order: extra edges brought a file's last megabytes while its first crawled. Cutting a starved
download into small asks made that 90%.

## Fast lines

A new connection for each stripe gave 44% of a 300 Mbit/s link at 80 ms, where one edge gave 68%: the
stripe was over before TCP had reached the line's rate. Larger stripes for everyone would load edges
unevenly. So only a download that takes a stripe in under 32 round trips keeps one edge for 16 of them,
which gave 63-66%. A byte is then cached on two edges at most, unless it is hot.

## Under a flood

On the rig, with 256 players and a 0.2.0 edge whose receive queue overflows, three runs each on a shared
machine: the earlier client kept 58-65% and 8-11 downloads failed; this one kept 62-76% and none failed.
I first compared it with the released benchmark's 75-97% and took that for a regression. The benchmark
itself had changed.

## Small files and loss

Files a second, with 64 in flight at 80 ms and 2% loss, in single runs of `lab link --small-files`.
Without loss it is 790. The rows from 8 on are separate clients that share the 64.

| Connections | 4 KiB | 16 KiB |
|--:|--:|--:|
| 1 | 368 | 333 |
| **4, to as many edges** | 432 | 371 |
| 8 | 504 | 414 |
| 16 | 580 | 451 |
| 32 | 634 | 458 |
| 64 | 650 | 408 |

The goal of 80% takes 32 connections for the smaller files, and no number reaches it for the larger: a
fifth of them lose a packet of their own. That many thin flows would cost edges more than it saves, so it
stays at four. An install keeps 512 files in flight, which hides more of the wait.

## Retired names

A binding can be proved for ever, so a retire's proof helps only if an honest edge is asked. With ranks
fixed by name, a liar would always be first for its share of the names. So the binding comes from one edge
and the content from another. It costs a new process a second connection, and no extra ask.

## Learning the edges

The table of nodes is paged with the latest changes first, and the player keeps its copy. That needed no
new ask, since released launchers merge pages in any order. One change now costs one page of 16 rows.
