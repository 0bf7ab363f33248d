# A replay that was still open was taken for finished

**How it showed.** `publish --each` published half of a file that was mapped on overlayfs, or that another user had open with a
date eleven minutes back.

**Cause.** A lease on overlayfs does not see a mapping whose descriptor is closed. The wait compared the file's own date with this
host's clock.

**Fix.** On overlayfs, and wherever a lease says nothing, mappings are looked for in `/proc`. A file's rest is measured from its
inode's time on a local disk, and elsewhere by watching it.

**Test.** `a_file_is_finished_once_this_hosts_clock_has_seen_it_rest`,
`a_file_that_is_dated_back_is_not_old_and_an_open_one_is_seen`,
`a_mapped_file_on_overlayfs_is_published_only_once_it_is_unmapped`.

**Cost.** On a network file system, a run that finds new files takes `--unchanged-for`.

**What failed, and what is left.** Treating overlayfs as unknown would delay every container's replays by ten minutes. A mapping
there by a process that we may not inspect, of a file that we own, is still unseen.

Found by: testers of outside standards and of publishers' rights.
