# One lost name kept the others offline

**How it showed.** After a restore, `key resign` failed for a whole page of names because origins had deleted one. And a
key that was granted after the backup made `publish` exit 3.

**Cause.** A page is one commit, and origins refuse a seal that lacks any tree. Only revoked keys were passed over.

**Fix.** After such a refusal it asks which trees are lacking, signs the other names, and lists the rest with exit 1. A
key that the registry does not know is passed over.

**Test.** `one_lost_name_does_not_keep_the_others_from_being_signed_again`,
`a_key_that_the_registry_no_longer_knows_is_passed_over`.

**Cost.** Each page with a lost name waits 20 s for repair first.

Found by: the audit of 0.3.0.
