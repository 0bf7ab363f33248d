# `key undo` took a start in the future

**How it showed.** With a local time east of UTC, or a Unix time read as an entry, the thief's release counted as older
and was signed with the new key.

**Cause.** Nothing compared `--since` with the catalogue.

**Fix.** A start that is later than every entry of the publisher is refused, with the number to give if the thief did
nothing. No clock is asked, since the local one may be the wrong one.

**Test.** `a_start_that_is_later_than_all_that_happened_is_refused`.

**Cost.** A span in which nothing happened now needs that number. A time that is too late, but has some entry after it,
cannot be told from a true one.
