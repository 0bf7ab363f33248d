# `verify` removed every part after a name was freed

**How it showed.** A thief's release had no parts. The studio freed the name and published its own, with parts. `verify` installed that with none of them.

**Cause.** A repair took the record's parts for any release of the recorded name.

**Fix.** It does so only if that has the same parts as the installed manifest. Otherwise it chooses as an update does.

**Test.** `verify_brings_the_parts_of_a_release_whose_name_was_freed`.

**Cost.** None.

Found by: a tester of installs.
