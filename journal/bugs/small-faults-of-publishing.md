# Small faults of publishing

**How it showed.** An interrupted `channel set --delta` left its temporary files. A forgotten `--parts` passed on a new channel. A
file of parts with many hidden patterns took quadratic time. A ticket for priority failed behind a byte order mark.

**Cause.** Only `publish` caught signals. The bases were checked only with no channel at all. Each hidden pattern was tried
against every path. Only a paid ticket was trimmed.

**Fix.** Deltas are made in a folder that an interrupt removes. The bases are checked whenever the channel has no release. Hidden
patterns are tried together. Every ticket is trimmed.

**Test.** `an_interrupted_delta_leaves_no_temporary_files`, `forgotten_parts_are_caught_on_a_new_channel`,
`a_ticket_for_priority_is_read_however_its_file_was_saved`. The time of patterns has no test, since tests are not timed.

**Cost.** None.

The estimate also left out a part that becomes required, for the same cause as [a preload did](preloads-were-not-used.md)
(`an_estimate_counts_a_part_that_becomes_required`).

Found by: testers of a studio's week and of limits, and public reports.
