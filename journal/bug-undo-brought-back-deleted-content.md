# `retire --undo` brought back deleted content

**How it showed.** After a restore of the registry it said "brought back" of a name that origins had deleted.

**Cause.** Only the registry was asked.

**Fix.** `retire --undo` and `key undo` first have the origins read the trees back. What too few have stays retired,
with any release over it.

**Test.** `content_that_origins_have_deleted_is_not_brought_back`.

**Cost.** An undo needs a majority of origins. They do not answer the root key, so a machine with no key of the
publisher warns and goes on.
