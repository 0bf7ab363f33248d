# A false delta of 16 kB aborted every later update

**Showed:** once it was preloaded, each update ran out of memory, also after its key was revoked.

**Cause:** another release's delta was unpacked to 512 MiB unchecked, and `Manifest::decode` built every entry before it checked any.

**Fix:** such a delta may make only a manifest in proportion to its head and its base. Entries are checked as they are decoded,
and entries and blocks are counted first, so a thief's own manifest takes no more than the largest true one.

**Tests:** `a_false_delta_that_was_preloaded_takes_little_of_a_later_updates_memory`,
`a_false_entry_is_refused_before_the_rest_are_read`.

**Cost:** a true delta whose manifest packs over 32-fold lends nothing to other releases.

Found by: the audit of 0.3.0.
