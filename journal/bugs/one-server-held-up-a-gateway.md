# One game server could hold up a gateway

**How it showed.** In an outage, uploads waited many times `--timeout`. One server's refused or repeated uploads slowed the others
four to nine times. One token could take every connection, or fill the temporary folder.

**Cause.** Each call in line sat out the outage in turn. A batch was halved until each refused call was alone, and it ended at the
first repeated name. Nothing was counted by token.

**Fix.** A call that has waited for all of its patience fails as the attempt before it did. One look-up finds all calls that are
bound to be refused, and a repeat waits without ending the batch. A token holds no more connections or disk than it leaves.

**Test.** `tests/cluster/publishing/ingest/queues.rs`, `one_token_cannot_take_every_connection`,
`a_token_leaves_the_others_as_much_of_the_disk_as_it_holds`.

**Cost.** One token has at most 1,024 uploads at a gateway. An answer can still take up to three attempts' time.

**What failed, and what is left.** A deadline for each request would also end a long upload that makes progress.

At first a token's parallel uploads met their limit together, and all failed. Its oldest now goes on
(`one_of_the_uploads_that_meet_the_limit_together_goes_on`).

Found by: a tester of limits.
