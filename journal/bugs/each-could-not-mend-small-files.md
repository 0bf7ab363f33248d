# A rerun of `--each` could not mend small files, and ran out of descriptors

**How it showed.** Every origin had lost a tree of small replays. The rerun waited, and then failed for each of them. Apart from that, under
`ulimit -n 64` or 100 some files failed with "Too many open files".

**Cause.** A tree can be made again only from all of its files, and the rerun batched them by chance. An upload's last tasks keep its files open for
a moment, so two sets of files took all descriptors.

**Fix.** Published files that share a tree go in one call, and singly if one of them is at fault. A set takes a quarter of the descriptors.

**Test.** `a_rerun_of_each_mends_small_files_that_share_a_tree`. The descriptors have none, since that race cannot be forced.
With 150 files and limits of 40 to 100, 3 of 12 runs failed before, and none of 9 afterwards.

**Cost.** None. A tree is still not made again if one of its files has left the folder, or is not in the same set of 4,096.

Found by: a review.
