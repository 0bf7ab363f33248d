# An origin whose syncs hung could stop answering `/healthz`

**How it showed.** Syncs hung from the origin's first second. It then gave no answer on `/healthz` or `/metrics` where the manual promises
`degraded`, in six runs of six. A later hang did not do it, and it recovered with the disk.

**Cause.** redb syncs under its lock while its file grows. The health check began a read of the index on the admin thread, and waited for
that lock. It also asked the file system for its free space. And it took the lock of the store's totals, which a commit held while it
waited for the packs, which are locked while a new one's name is synced.

**Fix.** The check reads only memory. A task of its own looks at the index and the free space, and a commit lets go of the totals
first. An origin is degraded once a write, a commit or a look at the free space has taken 30 s. Before, it said so only if its copy of the catalogue also
had something to sync. The checks of replicas and relays took no lock that is held across a sync.

**Test.** `every_role_answers_and_says_so_when_its_syncs_hang_from_its_first_second`.

**Cost.** A full disk or a failed index shows up to 0.1 s later.

Found by: a tester of the fixes.
