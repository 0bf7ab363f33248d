# After a kill, `verify` passed a thief's release

**How it showed.** An update was killed just after its last rename. Once that release's key was revoked and the release retired, `verify` exited 0.

**Cause.** The signer was recorded after the commit, and an install with no signer on record passes, as those of 0.2.0 must.

**Fix.** It is recorded before. The installed release's signer moves to `signer.previous` until the commit has ended, so that one
which is taken back loses nothing. If both are for the installed name, both must be valid.

**Tests.** `verify_does_not_pass_a_thiefs_retired_release_after_a_kill_at_its_updates_end`, and
`a_release_that_is_revoked_among_its_renames_is_taken_back` for the previous one.

**Cost.** One more small synced file in an update. If it cannot be written, the update fails before any change.

Found by: a review of the fixes near it.
