# A group that was removed offline took the last copies

**Showed:** with the root key offline, `--remove-group` succeeded while the heir had no room, and `overlay expel` then let every old origin go.
A later account without the option brought the group back.

**Cause:** only the online command asked the heir, and the guard of expulsions skipped any group that no account used.

**Fix:** the leader asks the heir's origins before it logs a removal. The log's rule keeps a removed group removed. An origin of a removed
group goes unchecked only if one of the heir's is whole. The other guard that only the command made, against changes that a redo would
overwrite, is now the leader's too.

**Tests:** `a_removal_that_was_signed_offline_waits_for_the_heir_and_then_stays`, `the_last_origin_of_a_group_that_is_removed_too_early_is_not_expelled`,
`an_account_that_a_redo_would_overwrite_waits_for_it`.

**Cost:** the leader must reach the origins' publish ports, and most of the heir must be upgraded. Two new refusals.

Found by: testers of restores and of origins.
