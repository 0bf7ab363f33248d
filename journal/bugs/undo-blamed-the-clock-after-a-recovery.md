# After a recovery, `key undo` blamed a clock that was right

Found by a tester of recoveries.

**How it showed.** Two replicas started empty after `registry recover`. `key undo --since TIME` then exited 1, until they had run as long as the theft was old.

**Cause.** The [check of the clock](undo-missed-a-slow-clocks-retire.md) took the age that most seats agree to, beside the time for which the leader alone had
counted. Empty replicas agree to no age, so every entry seemed young.

**Fix.** The check takes both from the leader. It can only refuse, and a stolen leader could already skip it by saying that it has not counted.
Taking both from the quorum would also end the refusal, but would miss a slow clock that the leader can show.

**Test.** `an_undo_takes_no_old_entry_for_young_because_other_replicas_have_new_disks`.

**Cost.** None.
