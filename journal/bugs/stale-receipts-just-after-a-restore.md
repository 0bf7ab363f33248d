# A publish just after a restore failed with stale receipts

**How it showed.** `a_restore_is_followed_after_one_on_a_host_whose_date_was_ahead` failed in about half of its runs: a publish
exited 5.

**Cause.** An origin hears of a new era with its next round, and asks the registry for a new incarnation up to 100 ms later. Until
then it signed receipts with the old one. The publisher's eight attempts have no pause, and were all spent in that time.

**Fix.** An origin that is asked for the same receipt again first waits for a round. An incarnation counts only in the era that
gave it. Without one the origin says that it is unavailable, and the publisher waits for it as for one that is starting. The second
change alone left 20 of 36 runs failing.

**Test.** That one, in `tests/cluster/registry_recovery.rs`.

**Cost.** One round for each repeated receipt.

Found by: a review of the fixes near it.
