# Tests of the cache and the filter had been loosened

**How it showed.** Before 0.3.0, several bounds were loosened in the commits that changed what they test. Each old form was run
against today's code, or is at odds with a figure that today's test asserts exactly.

| Test | Old form | On today's code | Now |
|---|---|---|---|
| Small files are fetched ahead | 180 of 200, with a connection for each | 124: [a bug](abandoned-guesses-were-never-made-again.md) | Fixed. A test asserts that exactly 197 come unasked and no byte twice, and another covers a connection that ends. They wait for the guesses, since load decides how many a reader overtakes |
| A missed first run brings three more | They arrive | Holds, but a guess may end with its reader | Restored, on a connection that stays open |
| The filter's twin | Every verdict up to the rations' comes up | `Closed` was excused | Restored: a fifth seed closes the connections halfway |
| A flood is judged without sockets | Under 600 look-ups | 640-652, since 4,096 SYNs now pass and leave marks before a flood is declared, where 256 did | Restored for 256 SYNs, beside the 800 for 4,096 |
| XDP counts each blind flood | Drops alone are 90-110% of it | Holds | It had been restored already |
| The verifier's steps | Under 100,000 | 7,754 on Linux 7.3, and 108,462 on 6.12 | Restored, but for Linux 6, where it is 120,000 and was 200,000 |
| A slow edge is not left for one that is no faster | One trial, and the second edge is not asked for the last segment | Fails: slow edges now add up, as `slow_edges_add_up_unless_the_line_is_full` requires | Back, with one connection to each, most bytes from the first, and under a tenth fetched twice. `a_further_edge_that_makes_nothing_faster_gets_one_trial` pins the single trial |
| New favourites displace old ones | In six passes | In eight | See below |
| Lent pages | Half of the cache, and an eighth for slow readers | Three quarters, and an eighth once it is full | See below |

Three old figures are not met, and no promise rests on them.

- **The verifier** gives up at a million steps. A smaller program could not be shared with running nodes of 0.3.0.
- **Favourites.** The old ones were read six times, and the manual says that new content stays only if it is read more often, so six
  passes cannot do. Halving the counts after three, four or five turnovers in place of eight gave seven passes at best, and was not
  kept. The test now pins every pass of the old files, and the eighth of the new as well as the tenth.
- **Lent pages.** Both tests assert today's limits exactly, as they did the old ones. The limits are there so that readers who stall
  cannot keep other content out, which no test showed at the new worst case.
  `slow_readers_who_pin_all_they_can_before_the_cache_is_full_keep_nothing_else_out` now does.

**Cost.** None.

Found by: the audit of 0.3.0.
