# `ls` counts a release's neighbours among its files

**Shows:** a name that was published by itself under a release's name adds to that release's `FILES` and `SIZE`, and is listed only with `--all`, or under the release's path.

**Cause:** `ls` reads only the catalogue, which does not say which names a manifest lists.

**Still open, and no fix was tried in code.** Leaving out later names would miss older neighbours, and would drop files that were freed and published again. An exact
count needs each release's manifest from an origin, where `ls` now needs only the registry.

**Test:** `ls_counts_only_the_files_that_a_release_lists` is expected to fail.

Found by: a tester of plain use.
