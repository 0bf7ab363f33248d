# `ticket check` ignored the claim `ridgeline_key`

**How it showed.** The command called a ticket valid that had this claim and was signed by the given key. An edge checks such a ticket only against the publisher's key that the claim names.

**Cause.** The command never looked at the claim.

**Fix.** It refuses the ticket, and says why.

**Test.** `only_the_publishers_own_login_service_and_keys_open_its_folders`.

Found by: a tester of tickets.
