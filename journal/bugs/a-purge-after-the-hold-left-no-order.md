# The purge of a name whose hold had ended left no order

**How it showed.** An origin that was down during the hold and the later `retire --now` kept the bytes for one more hold. So did one whose disk was rolled back.

**Cause.** The command sent the registry nothing for such a name, and only called the origins that were up.

**Fix.** The purge appends a second end of the name, with its order. An origin that disputes an end also asks for the order of the name's last entry.

**Test.** `a_purge_of_a_name_whose_hold_has_ended_reaches_an_origin_that_was_down`, `a_purge_reaches_a_disk_that_is_rolled_back_afterwards`.

**Cost.** One entry for each such name, once.

**Left.** Over 4,096 such names are ordered only if an origin has not confirmed, so a disk that is rolled back later keeps those for a hold.

Found by: testers of the core and of the operator's tools.
