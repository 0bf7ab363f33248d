# A second `key undo` contradicted the first in silence

**How it showed.** The guide has the command run twice, with publishing in between. With `--since 36h` the second run began later, signed
the thief's first names, which the first had left offline, and exited 0. And after a start that was too late, a run with the right one
exited 0 while the thief's names were still served.

**Cause.** A span ends now. And a name under a valid key counted as the owner's, whoever had signed it on what grounds.

**Fix.** Each run logs its start for each key, as an entry that moves nothing. A span that begins later than the last run is refused, with
that run's entry. A run with an earlier start lists the names that a later one signed, and exits 1 until they are retired or in the
record. It does not retire them, since players may be using them. Every run now lists the newest names that only `--since` vouches for,
as only `--dry-run` did.

**Tests.** `a_span_that_has_moved_on_does_not_sign_what_an_earlier_run_left_offline`,
`what_a_late_start_has_signed_is_shown_and_a_run_with_the_right_one_names_it`.

**Cost.** About 100 bytes of history for each key and start. Where that is refused, or a run was made by 0.3.0, the next knows nothing of it.

Found by: a review of the fix.
