# A stolen core stopped the registry

**Showed:** One core sent long reports of what was served on 48 links to each replica. Delivery stopped, and `overlay
expel` timed out.

**Cause:** a report could have any number of rows, was decoded on Raft's threads, and took a thread of the state
machine's pool. The pause after it was for each link.

**Fix:** all the links of a key share 16 turns, and a report takes nine of them from before it is read until after the
pause. It is decoded on another thread, of which reports get four in all, and ends at the rows that an honest tally
can have. Reading showed that a round can ask for the whole tables in the same way, so such replies take turns too.

**Test:** `a_core_gains_no_reports_by_opening_links_or_by_making_them_long`,
`a_key_that_reads_nothing_has_few_long_replies_built_for_it`.

**Cost:** after a link breaks in mid-report, that core's next report waits up to 10 s.

Found by: the audit of 0.3.0.
