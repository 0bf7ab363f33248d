# A purge in one restored catalogue deletes what another had published (open)

**How it showed.** A file was published and purged between Monday's backup and Tuesday's. Monday's was restored, the file was
published again, and Wednesday's was made. On restoring Tuesday's, origins deleted the bytes within seconds, despite the hold.
On restoring Wednesday's, the name was live and could not be read. 0.3.0 does the same.

**Cause.** An origin keeps the position at which a tree was last taken up, and heeds an old purge only if that is no earlier.
The position has no era, so those of different catalogues are compared, and Tuesday's purge counts as the later.

**Fix.** None has been tried. The index would have to keep the era with the position, and tell which histories share it.
Publishing the same file again supplies the bytes.

**Test.** `a_purge_in_one_backup_spares_what_was_published_after_restoring_another`, which may fail: origins delete in their
own time.

Found by: a tester of the fixes.
