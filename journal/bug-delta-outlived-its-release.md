# A delta outlived its deleted release

**How it showed.** `retire --now` came while `channel set --delta` was uploading. The delta, which holds the release's
bytes, stayed live.

**Cause.** Nothing looked at the release after the delta was made.

**Fix.** The command looks after the delta's commit. If the release is no longer live it retires the delta, or with the
root key deletes it with a deleted release.

**Test.** `a_delta_does_not_outlive_a_release_that_is_deleted_while_it_is_made`.

**Cost.** The delta is live for two round trips, and stays so if the command is killed just then.
