# A channel inside a channel replaced a release's files

**Showed:** with `/studio/stable/maps` as a channel, HTTP gave its files for `/studio/stable/maps/...` in place of the stable release's.

**Cause:** the registry kept names from under a channel that serves files, but not channels.

**Fix:** the leader refuses either channel, whichever comes second. At first one whose release had a revoked key did not count: see [who owns a folder](../folder-owners.md).
Pairs that exist stay, since either may be in use.

**Test:** `no_channel_is_under_one_that_serves_files`.
