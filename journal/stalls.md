# Telling a stuck parent from a busy one

> Overtaken in part: the times now grow with the round trip, and plain HTTP waits longer before it is refused. See
> [one account for each payer](one-account.md).

## The problem

In 0.1.0 a fetch had fixed times: 350 to 800 ms for a parent, and 3 or 12 s in all. Behind a slow
origin, 482 of 500 downloads got a 200 and then a reset. With every tier short of processor time,
goodput collapsed: a starved parent looked dead, its children asked again elsewhere, and each miss was
fetched several times. [That entry](what-gives-way.md) left the cause open, since rationing the
handshakes alone did not help.

## Options

| Option | Verdict |
|---|---|
| Longer times, or times scaled to the round trip | Any fixed time is passed under enough load, and a frozen parent then costs more than the 1 s allowed |
| Believe a parent that says it is alive | Right for overload, but a dishonest one can say so for ever |
| Hedge: ask a second parent for the run too | Finds any stall, but costs 1 MiB a try just when there is none to spare |
| **Race a probe for the run's proof** | Costs 2 KB, can be verified, and waits in the same queues as a real ask |

Only the last was built; the others were set aside by argument. A fetch now has no deadline. Its asks
move when the probe comes back first, and under general overload it does not.

Two rules came from thinking through overload. An idle core of another region wins every race, and
would fetch a second copy, so it is probed only when the home core is silent. And a parent that stalled
gets no work until it has answered a probe, or a frozen one would stall downloads each time its penalty
ended.

At first a parent that said it was alive was raced after 450 ms too, and any win counted. With 600 relays
on 32 cores, origins then sent 2.13 copies of a patch to each region, against 1.02 before: one edge that
wrongly leaves a core makes another fetch all of its runs. Such a parent now gets 1.5 s, and the probe
must win by a wide margin.

## Refusing newcomers

A queue with no deadline needs a limit. New downloads that would miss are refused when the open fetches
will take over 2 s at the parents' measured rate. At first that alone decided, and 16 ordinary players
got 503 when a parent paused for a quarter of a second. The oldest ask must now be 600 ms old too.

With a link as the limit, twice and ten times capacity kept 99% or more of peak goodput and failed no
download (single runs, on a loaded machine). Getting back to normal took 8 to 26 s at ten times, against
a goal of 5. Ridgeline's client waits and asks again when it is refused, so the queue moves to the
players and does not shrink. We left it so: the other goal is that none of them fails.
