# Replicas decided a new channel differently

**Showed:** With a live name behind thousands of retired ones, some replicas made the channel and others refused. The
command exited 1 and the channel existed, or, in an upgrade from 0.2.0, an acknowledged channel was lost.

**Cause:** the rule reads one page of names under the channel. Since 0.3.0 a page skips sheets of names that are gone,
and where sheets are cut depends on how the index was built.

**Fix:** at level 0 the page is that of 0.2.0 again. At any level the leader first searches the whole folder and
refuses a channel over any live name, so the logged rule finds nothing however far it reaches. The search runs beside
other changes. The move then takes its publisher's line alone, reads the entries that came meanwhile, and is logged.
No other rule reads a page of the index.

**Test:** `a_live_name_bars_a_channel_behind_any_number_of_retired_ones`,
`at_level_0_names_that_are_gone_fill_the_page_as_in_version_0_2`,
`of_a_channel_and_a_name_under_it_that_come_at_once_only_one_is_taken`.

**Cost:** one publisher's moves are logged one at a time, between its commits. While a replica of 0.3.0 leads, the old
fault remains.

Found by: the audit of 0.3.0.
