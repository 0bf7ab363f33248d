# A delta of 0.3.1 could race a sale

**How it showed.** A command of 0.3.1 that had read a free base could commit its delta after the base had become paid. The delta then gave away bytes of the base.

**Cause.** The registry only made such a command get new receipts. A later command then reads its account again, but 0.3.1 is shown no paywall.

**Fix.** The leader looks for the base among the paid folders' names, and refuses the commit.

**Cost.** Each commit of 0.3.1 that has a delta reads the names of its publisher's paid folders.

**Tests.** `a_command_of_0_3_1_commits_no_delta_from_a_paid_release`.

Found by: a review.
