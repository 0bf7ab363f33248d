# `retire --undo` brought back deleted content

**How it showed.** After a restore of the registry it said "brought back" of a name that origins had deleted.

**Cause.** Only the registry was asked.

**Fix.** `retire --undo` and `key undo` first have the origins read the trees back. What too few have stays retired,
with any release over it.

**Test.** `content_that_origins_have_deleted_is_not_brought_back`,
`deleted_content_is_not_brought_back_by_the_root_key_alone`.

**Cost.** An undo needs a majority of origins. They answer the root key from their indexes, without reading back, and
those of 0.3.0 not at all. Warning and going on without a publisher's key was tried first, and left the bug there.

Found by: the audit of 0.3.0.
