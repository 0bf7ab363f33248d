# A delta under a revoked key held its release back

**How it showed.** After a revocation a release was published again from its sources, and its delta stayed under the old
key. Players did without it. But `retire --undo` then refused the release. And `key resign --all` left it under a key that
was about to be revoked, with exit 0.

**Cause.** Every older part of a release counted as needed. The second came with the fix for
[half a release](resign-served-half-a-release.md), which also left releases whose key was still valid.

**Fix.** `is_short_cut` names the parts that players can do without. One that cannot come back is left where it is. Only a
release that is offline already is ever left unsigned for want of a file.

**Test.** `a_release_does_without_a_delta_that_is_left_under_a_revoked_key`,
`a_release_is_signed_again_without_a_delta_that_is_left_under_a_revoked_key`.

**Cost.** None.

Found by: a tester of the fixes to publishing.
