# What four cores allow in three flooded rows

**How it showed.** A cold edge and 10,000 plain HTTP players keep under 70%. With a tenth of the bytes cold, downloads fail.

**The limit.** On a Zen 3, a forged frame costs this rig's receive core about 590 ns, as measured on 0.3.1. Reading 3 million a second takes 1.77 of
the four cores, and leaves 2.23. An edge that reads fewer loses honest packets in the same proportion, which is what fails downloads. So the limit is 2.23 over the cores
that peace takes, if a byte costs the same and all work is spread perfectly. These are single runs.

| Row | Peace: Gbit/s; s/GB; cores | Limit | Flood: millions; Gbit/s | Kept | Packets lost | Failed |
|---|--:|--:|--:|--:|--:|--:|
| `target/10000-http` | 20.1; 1.49; 3.74 | 60% | 2.86; 12.5 | 62% | 48% | 508 |
| `target/10000-tenth-cold`, invalid | 20.4; 1.25; 3.19 | 70% | 2.42; 14.4 | 71% | 42% | 46 |
| `flood/cold` | 8.0; 3.11; 3.11 | 72% | 3.00; 4.5 | 56% | 31% | 0 |

Of the 508, 334 could not connect and 166 got no response. An edge cannot make a plain HTTP player repeat its SYN or its request sooner.

**Not fixed.** No scheduling keeps the promise in the first row, and the others would need all four cores full, with no cost for moving work between them.
Only cheaper bytes or cheaper forged frames give room. `flood/cold` has 16 points below its limit, since its workers use only 0.88 cores.
[Earlier tries](flood-starves-a-cold-edge.md) did not reach 70%. No limit was worked out for the other rows.

**Shown by.** `ridgeline lab rows ROW`, which exits 1.

Found by: the rows of 0.4.0.
