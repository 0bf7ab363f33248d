# A redo deleted a name that had been published with `--revive` since the restore

**Showed:** a name was published and purged after the backup. After the restore, `publish --revive` exited 0, and the redo then deleted the name.
This came with [the redo's deletion of names that are back](redo-only-retired-a-purged-name.md).

**Cause:** the redo leaves revivals alone, but the registry logged one only for a name that it knew or had barred.

**Fix:** while a redo is awaited, it logs one for each name that a `--revive` binds. The redo reads the revivals again after its replay, since it reads the names again too.
`publish --each --revive` had a like fault: it exited 0 for a file that it found published, which the redo then deleted. It now exits 5 there, as a single publish does.

**Not taken:** refusing every `--revive` until the redo. A redo can need a release that only `--revive` brings back.

**Tests:** `a_redo_keeps_what_was_published_with_revive_since_the_restore`, `a_revival_of_loose_files_that_the_redo_would_reverse_does_not_succeed_before_it`.

**Cost:** one more entry for each such name. The rule is of level 3, so a registry that still has a replica of 0.4.0 logs none, and its redo deletes the name as before.

**Still open,** and new with this fix: the entry is also logged for a name that had never been withdrawn. If its key is stolen, and `--since` reaches back before it, `key undo` takes it for a deleted name
and retires it. It lists the name and exits 1, and `retire --undo` brings it back, whereas the redo's deletion was for good. Passing over such entries where the machine has a record of the publish
would serve a purged leak that a thief has revived, since the record has that too. The expected failure is `key_undo_keeps_a_name_that_was_published_with_a_needless_revive_before_a_redo`.

Found by: a tester of restores.
