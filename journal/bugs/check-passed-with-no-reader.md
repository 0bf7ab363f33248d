# `status --check` passed if nobody read its report

**How it showed.** With its output piped to a program that had ended, it exited 0 although a node was down.

**Cause.** A closed pipe ends a command quietly, and the report came before the verdict.

**Fix.** The verdict comes first.

**Test.** `a_check_fails_although_nobody_reads_its_report`.

**Cost.** None.

Found by: a review of the operator's commands.
