# A relay on which only syncs failed or hung said `ok`

**How it showed.** With every `fsync` of a core failing, its log had an error every 5 s, and `/healthz` said `ok`. It served and
revoked correctly, but a crash could have lost what it had learned.

**Cause.** Health looked at free space, the cache's files and the catalogue's growth. Writes still reach the page cache, so none of
those noticed. The follower only logged a save that failed, and nothing watched one that hung.

**Fix.** The follower notes when it first tried to save since the last save that worked (`Unsaved`). After 30 s, `/healthz` says
`degraded`, with the error or that a sync hangs. It clears with the next good save. The relay serves on, since all that it sends is verified.

**Test.** `a_relay_on_which_only_syncs_fail_or_hang_says_so_and_serves_on` in `tests/cluster/relay_disks.rs`.

**Cost.** None. The limit is long so that a busy disk raises no alert, and a fault that passes sooner is only logged.

Found by: a review of the relays' fixes.
