# A retire missed begun downloads, and the memory cache

**How it showed.** A reader took 40 MiB from 15 s after a retire, also from the old process of a hand-over. Content retired with
`--now` was read back into memory by such a download, or stayed there if the edge had begun again from a compaction.

**Cause.** A name was looked up once for each request. Memory was purged once, and only by an entry that was read. The old process's
catalogue was frozen.

**Fix.** The directory counts withdrawals. When that *edition* changes, open reads and undelivered bytes look their names up
again, and end if one is withdrawn. Memory takes nothing of a purged name for 16 s, unless it is bound again, and is emptied with the
catalogue. A process that has left its folder follows the catalogue in memory (`follower/src/tail.rs`), with the same proofs.

**Tests.** `a_retire_ends_a_download_which_brings_nothing_back_into_memory`,
`a_retire_ends_the_downloads_of_a_process_that_has_handed_over`, and `frontend/tests/frontend/withdrawal.rs`.

**Cost.** One look-up for each download after each batch of retires. An edge that begins again from a compaction has a cold memory
cache. The old process keeps 32 MiB of new names at most. At first it stopped there, and its responses did not finish. It now
goes on without further new names, and denies none (`a_process_that_has_left_its_folder_outlasts_a_large_publish`).

**Still open.** It still stops after 32 MiB of entries for names that it had, since it cannot tell which of those are in use.

Found by: the audit of 0.3.0.
