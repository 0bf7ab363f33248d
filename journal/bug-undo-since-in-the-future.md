# `key undo` took a start in the future

**How it showed.** With a local time east of UTC, or a Unix time read as an entry, the thief's release counted as older
and was signed with the new key.

**Cause.** Nothing compared `--since` with the catalogue.

**Fix.** A start that is later than every entry of the stolen keys is refused, with the number to give if the thief did
nothing. No clock is asked, since the local one may be the wrong one. Counting every entry of the publisher was tried
first, but one replay under another key then let any past time through.

A time must also end in `Z`, since a local one is the likeliest way to be late, and one from west of UTC discards the
owner's names. The library that reads it ignored an offset such as `.000+02:00`, so that is refused, by `usage` too.

**Test.** `a_time_that_may_be_local_is_refused`, `a_start_that_is_later_than_all_that_happened_is_refused`, `a_start_after_which_only_other_keys_acted_is_refused`.

**Cost.** A span in which those keys did nothing now needs that number.

**Left open.** A late start passes if a stolen key was used after it. No fix is possible: the catalogue, the record and the
command are then the same as if the owner had published what came before on another machine, and that must be signed. Only
the user can tell, by `--dry-run`. Signing only what is in the record would close it,
but leave a publisher with no record offline. The test is `a_late_start_after_which_the_stolen_key_acted_is_refused`.

Found by: the audit of 0.3.0.
