# Exporting a launcher again dropped its region

**How it showed.** `overlay export launcher` with no `--region` deleted the `region` in the folder's settings.

**Cause.** The option replaced the setting even when it was absent.

**Fix.** It replaces it only if given.

**Test.** The test of exporting again, in `tests/cluster/operating/folders.rs`.

**Cost.** A region is now removed by editing the file.

Found by: a tester of the operator's tools.
