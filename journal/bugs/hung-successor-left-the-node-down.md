# A successor that hung left the node down

**How it showed.** The new process of a take-over froze. After 60 s the old one ended, and the supervisor waited for ever.

**Cause.** A silent successor was taken to be slow, and the old process left the node to it.

**Fix.** The old process waits for as long as its successor uses a second of processor time each minute, since a large store may take long
to open. Otherwise it kills it, and starts again as after any failed take-over. If the old process has ended and the new one has not started 60 s
later, the supervisor ends with an error, so that it is restarted.

**Test.** `a_next_process_that_hangs_is_ended_and_the_node_serves_on`.

**Cost.** A successor that only waits for a very slow disk is killed too, and the node then needs a plain restart to change its program.

Processor time alone kept a successor that spun. It must now also read, write or newly touch 1 MiB each minute, where the kernel shows that
(`a_next_process_that_spins_is_ended`). One that reads in an endless loop cannot be told from one that gets on.

Found by: the audit of 0.3.0.
