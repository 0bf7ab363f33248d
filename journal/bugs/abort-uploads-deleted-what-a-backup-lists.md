# After a restore, `abort-uploads` deleted trees that a later backup lists

**Cause.** A tree whose name a restore had taken was told from an upload only by its pins, and `abort-uploads` did not look at those. A rerun
of the publish that died also gave it a pin, after which it went within a day.

**Fix.** A row says that it is spared, until a name is bound to the tree. `abort-uploads` leaves such trees and says what remains.
`--spared` deletes them.

**Test.** `aborting_uploads_after_a_restore_spares_what_a_later_backup_lists`.

**Cost.** Spared trees count against the quota until the hold is over, unless the operator deletes them. An origin of 0.3.1 still deletes them.
