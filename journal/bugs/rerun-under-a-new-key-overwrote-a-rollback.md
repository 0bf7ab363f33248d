# A rerun under a new key overwrote a rollback

**How it showed.** A publish failed before its first commit, the channel was rolled back, and the key was replaced. The
rerun moved the channel.

**Cause.** Every start under a revoked key was passed over as a thief's, so that a freed name could be published afresh.

**Fix.** Such a start counts if the channel moved before that run had bound the name.

**Test.** `a_rerun_under_a_new_key_leaves_a_rollback_alone`.

**Cost.** If a thief began a publish of your next name and did not finish it, yours may need `channel set`.

Found by: a tester of the fixes to publishing.
