# An undo during a drain called content lost

**How it showed.** `retire --undo` exited 3 while the group that had the bytes was down and being drained.

**Cause.** The heir answered for the name, had yet to copy it, and was taken for all that there is.

**Fix.** Content is lost only if the origins on the other side of the drain lack it too. The same holds for a rerun of `publish`.

**Test.** `an_undo_during_a_drain_does_not_call_content_lost_whose_group_is_down`.

**Cost.** Up to 5 s more before such a failure.

Found by: a tester of groups.
