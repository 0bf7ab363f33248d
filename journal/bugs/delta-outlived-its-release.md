# A delta outlived its deleted release

**How it showed.** `retire --now` came while `channel set --delta` was uploading. The delta, which holds the release's
bytes, stayed live.

**Cause.** The registry took a delta for a retired release, and `retire` took only the names that it had listed at its
start.

**Fix.** The leader refuses a commit of nothing but a retired release's own parts, unless a claim shows that the release
is being published again. `retire` looks for new parts once the release is withdrawn. Having `channel set` look after its
commit was tried first. It missed a kill just then, and a retire that had listed the names but not yet taken them.

**Test.** `a_delta_does_not_outlive_a_release_that_is_deleted_while_it_is_made`,
`a_retired_release_gains_no_delta_unless_it_is_being_published_again`, `a_retire_takes_a_delta_that_came_after_it_began`.

**Cost.** One more question for each release that is retired. A publisher's retires and commits take turns on the leader.

Found by: the audit of 0.3.0.
