# When a player leaves an edge, and how it learns of others

Overtaken by [a region is one cache](a-region-is-one-cache.md), which keeps the rule that a player holds its
place until another edge does better.

## The problem

Release 0.1.0 closed a link after fixed times and asked for everything again elsewhere. Under overload
every edge misses such times, so each time-out added work and cost the player its place in a queue. It
also never left an edge that was merely slow, and never heard of a new one.

## Slow or dead

| Option | Result |
|---|---|
| Close on a time-out | The old behaviour. With 10,000 players on one worker, 93 to 2,898 failed |
| Keep the link until another edge has greeted us | Right for a frozen edge. Behind a slow origin every edge greets at once, so a player would move and lose its place |
| **Keep it until another edge has greeted us, or has delivered one segment if ours is alive** | Chosen. A frozen edge cost 0.9 s and a killed one 0.24 s, in single runs at 70% load |

Our first version still gave up a connection that had waited 4 s to be accepted, and counted only
successful moves against its budget. We changed both after a flooded run in which goodput fell to
nothing. That run probably had another cause, since the rig was losing SYN cookies then, so the gain is
not measured. With both mended, 10,000 players reached one flooded worker in 3 s and none failed in three
runs on a busy machine. The slowest first byte took 15 to 19.5 s, which is close to the time-out.

`timeout` still ends a call that gets no data, even from an edge that shows signs of life. Otherwise one
dishonest edge could hold a call for ever.

## Slow or merely far

A player cannot tell a slow edge from its own slow line without trying another. Moving to try would send
the whole crowd back and forth, so it asks the other edge for the same bytes, drops them, and gives up as
soon as they come at less than twice the present rate. The price is a fraction of a second's data for
each trial. Trials are tested against mock edges only, and not yet with a crowd.

## Learning edges

| Option | Why not |
|---|---|
| Serve the operator's signed list | It proves no freshness, and every edge would need a copy of each new one |
| A proved sample of rows from the table of members | Small, and it hides the inner nodes. But an edge could leave out all its rivals |
| **The whole table, against the root in a fresh bulletin** | Chosen. It shows every node's address to any player, which the threat model already assumes |
