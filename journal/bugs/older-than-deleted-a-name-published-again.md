# `--older-than` deleted a name that had just been published again

**How it showed.** A replay was deleted, and later published again. The next `retire --older-than --now` deleted it at once.

**Cause.** A name's age went by its first binding ever.

**Fix.** A name that was published again or brought back is as old as that entry, as it is to an expiry.

**Test.** `a_name_that_is_published_again_or_brought_back_is_young_again`.

**Cost.** The command reads the folder's retires and undos of that span.

Found by: a tester of the operator's tools.
