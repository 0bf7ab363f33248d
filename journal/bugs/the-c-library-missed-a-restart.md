# The C library missed that an update had started again

**How it showed.** A commit was taken back, and the download began again. Every cancel was ignored from then on. After a rollback, `done` fell within a step.

**Cause.** Nothing cleared `is_committing`, and a cancel was looked at only once. Progress is sampled, so a short scan between two downloads passed unseen.

**Fix.** The next scan clears the flag, unless the install is half done. A cancel is offered until it is taken. A count that falls is announced by a scan.

**Tests.** `a_cancel_that_came_too_late_stops_the_update_if_that_starts_again`, `a_download_that_starts_again_is_heard_as_another_step`.

**Cost.** None. A cancel still waits while the second attempt fetches its manifest.

Found by: a review, and a tester of the clients.
