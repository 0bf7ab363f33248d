# A claimed folder exited 1

**How it showed.** A quick rerun of a killed publish said "try again", with an exit code that says not to.

**Cause.** Every refusal of the registry got its code before the check for a temporary error.

**Fix.** That check comes first.

**Test.** `a_publish_into_a_folder_that_a_dead_one_has_claimed_may_be_tried_again`.

**Cost.** Nothing.

Found by: the audit of 0.3.0.
