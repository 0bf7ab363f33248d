# An upload's own copy of the chunks outlived a purge

**How it showed.** `retire --now` said "deleted", while a dead upload of a longer file by a folder's key had the bytes.

**Cause.** Uploads were found only by the bytes that they share on disk. One that may not borrow, or that arrived at the same time, shares none.

**Fix.** When the collector erases a name, it looks up the fingerprints of its chunks among the hooks, and marks the uploads that have them. A purge drops those.

**Test.** `an_unfinished_upload_that_could_not_borrow_them_keeps_no_purged_byte`.

**Cost.** While a publisher has unfinished uploads, erasing reads each tree's header and makes a look-up for each chunk.

**Left.** Hooks are a sample, so a short stretch deep in another file can be missed. Comparing every upload's header would find it, but would read
hundreds of megabytes a second beside a large publish and an expiry. An upload that arrives after the name's bytes are gone is not found either.

Found by: a review of the earlier fix.
