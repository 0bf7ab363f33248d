# An interrupted retire was not finished

**How it showed.** After `retire --now` of a large release was cut short, a rerun exited 0 and left thousands of files
live.

**Cause.** The manifest goes first, and with none to read the rerun took no live file.

**Fix.** The rerun reads the manifest from an origin. So that it is still there, `--now` first retires a large release, and
deletes or frees it after its files.

**Test.** `a_retire_that_took_only_the_manifest_is_finished_by_a_rerun`, `a_large_release_is_freed_only_after_its_last_file`,
`a_large_release_is_deleted_only_after_its_last_file`.

**Cost.** A rerun also retires a file of the release that was brought back by itself.

Found by: the audit of 0.3.0.
