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

**Left open: no fix is possible.** A late start passes if a stolen key was used after it. Take a key that publishes a release at 2:00
and a replay at 4:00, on a machine whose record is not at hand, and then `key undo --since 3:00`.

| History | What must happen |
|---|---|
| The owner's build machine published the release, and the thief the replay | The release is signed: that is the promise of recovery |
| The thief published both | It is not |

The catalogue, the origins, the record and the command are the same in both, byte for byte, since thief and owner hold one key. So any
program does the same in both. Refusing in both until a further option is given only has the user say once more what `--since` says,
and the second history then ends as before. Signing only what is in the record leaves a publisher who has lost it offline for good. The
test is `a_late_start_after_which_the_stolen_key_acted_is_refused`, and its twin that must succeed is
`names_from_before_the_theft_come_back_with_no_record_and_no_sources`.

What can be done is done: the mistake [shows, and can be put right](second-undo-began-later.md).

Found by: the audit of 0.3.0.
