# A secret preload that lacked a ticket asked for the secret

**How it showed.** Its folder became paid meanwhile. It exited 1 and not 6, so a launcher fetched no ticket.

**Cause.** A delta that needs a ticket had come to count as none, and a preload with no secret and no delta can do nothing.

**Fix.** Before it gives up, it reads a byte of the first block, and reports a refusal of that.

**Test.** `a_secret_preload_that_lacks_a_ticket_says_so`.

**Cost.** None.

Found by: a tester of installs.
