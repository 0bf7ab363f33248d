# The checker passed a build that broke its promises

**How it showed.** `lab check` passed 32 of 32 runs on 0.3.0, which served retired names, said "revoked" of live ones and kept purged bytes.

**Cause and fix.**

| Gap | Now | Nodes of 0.3.0 |
|---|---|---|
| Single files were retired only off the record, in two stories | Every run retires them on the record, during stalled downloads. No byte may come 10 s later | Fail 3 of 3 runs |
| No run replaced a key before revoking it, and "revoked" was excused if the request began before the new signatures | Every run does, again and again, and such a name is never revoked | Fail 3 of 3 |
| Origins were not searched for purged bytes, and deleted all that had no name within 2 s | They are searched. `missed-purges` keeps the default of a day, and an origin sleeps through a purge and a compaction | Fail 1 of 1 |
| A retire that was merely tried excused "not found" | Not if an honest edge served the name 10 s later | |
| The 20 s of the read-back were checked between passes | No read begins after them, and each name is tried again by itself. One large file had held up a pass, and so failed 22 names at 350 ms | |
| `--apart` kept players and publishers near every node | With odd seeds they are far from all, on paths that lose nothing: at 150 ms and 2% loss, TCP could not bring a 6 MiB file to the origins within a command's 25 s. Even ones keep them near, where they see a stale answer first | |

The test of 400 ms has its wipe and rejoin, its "not found", its origins and its second core back, and passes unchanged.

**Tests.** `a_retired_file_is_gone_after_ten_seconds`, `a_name_whose_key_is_replaced_before_its_revocation_is_never_revoked`,
`a_retire_that_never_took_effect_excuses_no_missing_release`, `the_promises_hold_for_far_users_over_lossy_links`.

**Cost.** A run has more load, and the odd seeds of `--apart` take longer.

Found by: the audit of 0.3.0.
