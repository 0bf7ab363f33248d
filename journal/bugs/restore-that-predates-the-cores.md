# Edges never returned after a restore from before their cores were added

**How it showed.** The cores were replaced after a backup. After the restore and `overlay sync`, no edge served again.

**Cause.** An edge took its parents from the restored table, which listed only cores that were gone. It so forgot the cores
through which it would have heard of the sync.

**Fix.** If the table does not offer the parent that answers, the former parents that it does not know at all stay at the end
of the list. They go once a table offers the parent that answers.

**Test.** `an_edge_keeps_its_cores_through_a_restore_that_predates_them`, in `follower/tests/following/parents.rs`.

**Cost.** None.

Found by: the audit of 0.3.0.
