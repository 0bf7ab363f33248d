# A lost rollout was shipped again

**Found by** a tester of restores.

**How it showed.** After a redo, a rollout's job was run again. It took every player back to a release that a hotfix had followed, or gave them one that had been aborted.
So did a repeated `publish --channel` after a rollback, if the redo had been forced past a revocation.

**Cause.** A repeated job is known by the channel's log. The redo cannot log a move to a release that is missing or under a revoked key. It left a record in place of such a move only for
`publish --channel`, and only if the release was missing.

**Fix.** The redo's last run compares the lost ends of rollouts with those that it has logged, and records the rest under the name of the rollout's row. They count as attempts, if the root key made them.
It leaves out a release that the channel should have and still lacks, since the job's rerun mends that. The record for `publish --channel` is now made for every move that was not logged again.

Counting that second record as a rollout would not do. It has no number, and the backup's log may have earlier attempts.

**Tests.** `undo/restores/repeated_jobs.rs`.

**Cost.** One more question for a step that widens a rollout. The redo asks up to three more for each such channel, and makes a change for each such rollout.
