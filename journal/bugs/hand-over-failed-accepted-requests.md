# A hand-over answered 503 to requests that it had accepted

**How it showed.** Viewers of a live channel got 503 during each hand-over, if pieces were being published.

**Cause.** The old process accepts until its successor is ready, but its catalogue was frozen, so it could never confirm a channel
or find a new name.

**Fix.** It follows the catalogue in memory, as it must to [heed retires](retire-missed-begun-downloads.md). Having it stop
accepting would have let a slow successor block everyone. It cannot prove those entries, so our own client is still told "busy",
and asks again.

**Test.** `a_process_that_has_left_its_folder_answers_for_new_names_and_outlasts_them`.

**Cost.** None beyond that fix's.

Found by: the audit of 0.3.0.
