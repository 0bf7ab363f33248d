# A change that had timed out landed a minute later

**How it showed.** The operator's line failed just as `retire` sent its change, and the command exited 5. Once the line was back, the name
was retired and brought back by two more commands. Seconds later it was retired again.

**Cause.** The first command's kernel went on sending the request after the process had ended, and the leader takes one of any age.

**Fix.** Links that carry requests to the registry are reset when they are dropped, also by a kill. That empties the kernel's queue.

**Test.** `a_request_to_the_registry_is_not_sent_on_once_its_link_is_dropped`.

**Cost.** None. A request that has already reached the leader still takes effect, so after exit 5 a change may have been made.

Found by: a tester of the registry.
