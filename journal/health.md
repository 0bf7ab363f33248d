# What a node's health says

> Overtaken in part: silent connections are now counted exactly, and [a failing disk](failing-disks.md) shows in health too.

## The problem

With every origin dead, `/healthz` on cores and edges said `ok` while every uncached request got a
503. The live page counted those error pages as goodput.

## The options

These were weighed by argument. Only the last was built.

| Option | What goes wrong |
|---|---|
| 503 whenever fetches fail | A dead origin group, or one damaged file, fails at every edge alike. The load balancer drops them all, and the cached files go too |
| 503 until a fetch succeeds | A dropped edge gets no traffic, so it never comes back |
| Cores tell edges whether they reach origins | An idle edge would know too, but it needs a change to the wire format, and `status` already learns it from the cores |
| **200 `degraded` for faults that every edge shares, 503 for one that may be this edge's own** | A check that matches the body `ok` drops degraded edges. The changelog says so |

## Wrong guesses

- I took failed fetches to be enough. With three origins frozen and six cores, an edge tried one core
  after another for longer than curl's 40 s, so no fetch failed and the edge stayed `ok`. Now a
  parent's refusal with no delivery after it counts too. The first came after about 25 s.
- The kernel's count of resets showed an idle overlay as getting 10 forged segments a second. Counts
  for the whole host are now left out below the threshold of a flood.

## Checked against floods of known size

On loopback with no XDP, in a network namespace of its own, one run each:

| Sent a second | Shown |
|---|---|
| 60,000 datagrams | 59,973 |
| 800 false URLs | 789 |
| 4,660 SYNs | 4,679 |
| 4,630 forged segments | 4,707 |
| 1,000 connections, half of them to a busy data port | 500 |

The last row is a miss. Silent connections are estimated as those accepted less the requests made, and
players' asks on the data port outnumber them. An exact figure needs a counter in the frontend.
