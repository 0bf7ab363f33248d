# On a slow machine the checker missed freed shared bytes

**How it showed.** `the_checker_catches_shared_bytes_that_are_freed` failed once at a load of 300: the run passed with the planted bug.

**Cause.** Every story of shared bytes was a race, and the checker kills a command after 6 s. On a starved core, 9 of 152 borrowers were
acknowledged, against all 29 on a quieter machine. A borrower shows the bug only if it is also stored before its lender is deleted.

**Fix.** A further story waits for the lender, then for the borrower, and only then deletes the lender. Its commands may take 90 s.
In two starved runs all 6 of its borrowers were acknowledged.

**What is left.** Other stories still need commands that end within 6 s, so a machine that is slower still fails the run for lack of progress.
