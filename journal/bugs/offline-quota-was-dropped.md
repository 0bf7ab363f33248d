# An offline change of a quota was dropped in silence

**How it showed.** The offline machine's date was set back between two runs of `publisher set`. `overlay submit` of both files exited 0, and
the first quota stayed.

**Cause.** The serial is the date, and `submit` took a change for replaced if any file had a higher serial, even an earlier one.

**Fix.** The serial is also higher than any in the outbox. Only a later file replaces a change, so any other refusal is reported.

**Test.** `a_later_quota_has_a_higher_serial_whatever_the_date_was`, `a_change_is_not_passed_over_for_an_earlier_file_with_a_higher_serial`.

**Cost.** None.

Found by: a tester of the operator's tools.
