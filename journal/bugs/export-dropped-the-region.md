# Exporting a launcher again dropped its region

**How it showed.** `overlay export launcher` with no `--region` deleted the `region` in the folder's settings.

**Cause.** The option replaced the setting even when it was absent.

**Fix.** It replaces it only if given. A region that is kept is checked like a new one: at first a closed one was kept, and that
launcher could download nothing.

**Test.** `exporting_again_keeps_the_settings_that_were_added`, `a_launcher_is_not_exported_for_a_region_with_no_edge`.

**Cost.** A region is now removed by editing the file.

Found by: a tester of the operator's tools.
