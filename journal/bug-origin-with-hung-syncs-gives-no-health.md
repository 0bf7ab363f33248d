# An origin whose syncs hang can stop answering `/healthz` (open)

**How it shows.** Syncs hang from the origin's first second. It then gives no answer where the manual promises `degraded`, in six runs of
six. A later hang does not do it, and it recovers with the disk.

**Cause.** redb syncs under its lock while it allocates pages. `Replica::health` begins a read on the admin thread, and waits for that lock.

**Fix and test.** None yet.

Found by: a tester of the fixes.
