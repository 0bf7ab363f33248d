# A purge in one restored catalogue deleted what another had published

**How it showed.** A file was published and purged between Monday's backup and Tuesday's. Monday's was restored, the file was
published again, and Wednesday's was made. On restoring Tuesday's, origins deleted the bytes within seconds, despite the hold.
On restoring Wednesday's, the name was live and could not be read. 0.3.0 does the same.

**Cause.** An origin kept the place at which a tree was last taken up, and heeded an old purge if that was no earlier. Places of
different catalogues were compared, and a tree with no place, as after the loss of the index, counted as the oldest.

Keeping a hash of the catalogue with the place would not do. The second publish can make the very entry that the first did, so that
Tuesday's catalogue simply continues the one that the origin has read.

**Fix.** The index keeps its era, and how long the catalogue was when it first heard of that. An end from there on always counts. An
earlier one counts only against a place from the founding's era, from which every backup descends. Otherwise the tree is kept for the
hold. Its pins then lose their keys, so that it is not taken for an unfinished upload, which goes after a day or with its key. So do
those of uploads that are unfinished when an era begins. If 0.3.0 has run on the index meanwhile, as after a failed take-over, the era
and the places are set anew. See `origin/src/store/index/eras.rs`.

**Tests.** The three `a_purge_in_one_backup_spares_*` in `tests/cluster/undo/restores.rs`, and
`a_place_is_not_trusted_after_an_earlier_version_has_moved_the_cursor`.

**Cost.** An origin may keep purged bytes for the hold, or until `publisher abort-uploads`, if it had not heard of a restore or recovery
when the purge was made: it was down, or the purge came within seconds. That needs a second restore or recovery, a lost index, or a
tree that 0.3.0 indexed. `retire --now` names such an origin. An upload that is unfinished at a recovery is kept for the hold too, as one at a restore already was.

**Still open.** That cost breaks the promise that `--now` deletes within seconds. `an_origin_that_missed_a_second_restore_deletes_what_was_purged_since` is expected to fail.

**Not taken.** An entry that marks the start of each era would date every end. Older nodes could not read a new kind of entry, and
eras that they began would lack it.

Found by: a tester of the fixes.
