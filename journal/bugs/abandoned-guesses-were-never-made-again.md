# Files that were guessed for a connection that ended were never guessed again

**How it showed.** A reader who walked through 200 small files with a connection for each had only about 124 fetched ahead. The test
of this had once asked for 180, and had been [changed](cache-and-filter-tests-got-weaker.md) to keep one connection open.

**Cause.** A guess ends with its reader's connection, but its group of files stayed marked as fetched.

**Fix.** A guess that is given up takes its mark away, so the walk's next read begins it again. That reader now finds 194 to 197 there.

**Test.** `small_files_that_were_guessed_for_a_connection_that_ended_are_fetched_for_the_next`.

**Cost.** A group may be asked for more than once, each time at the cost of the reader who caused it.

Found by: a review of tests that had been loosened.
