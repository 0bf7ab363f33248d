# After a restore, an old purge deleted what had been published again

**How it showed.** A name was purged, the registry was backed up, and the name was published again. Within 10 s of restoring that
backup no origin had the tree, though the hold was a week. After a restore of a later backup, the name was live and had no bytes.

**Cause.** After a restore an origin reads the catalogue from its start. It met the old retire and not the later binding, and took
the copy from the second publish for the one that had ended.

**Fix.** The index keeps, for each tree, the place of the last entry that gave a name that tree, and a rewind does not forget it. An end
from before that place drops nothing, so the tree is kept for the hold like any whose name a restore took. Entries that came after the
origin first heard of the era always count. Without that, as a tester found, a new purge passed for an old one until the catalogue
was as long as the lost one. A tree that is unfinished at the rewind is spared too, since its commit may not have been read yet.

**Test.** `a_restore_does_not_make_an_old_purge_delete_what_was_published_again`, in `tests/cluster/publishing/evidence.rs`, and
the two that follow it.

**Cost.** 40 bytes of the index for each tree. [A later fix](purge-of-another-history-deleted-a-later-publish.md) says when the place
can be trusted, and what is kept when it cannot.

Found by: a tester of the registry and the origins.
