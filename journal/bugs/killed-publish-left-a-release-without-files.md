# A killed publish left a release without its files

**How it showed.** A publish stalled for longer than its folder's expiry, bound the manifest, and was killed before it
could bring the files back.

**Cause.** The files were looked up only after the manifest's commit.

**Fix.** They are also looked up just before it. If one is retired, the upload is aborted, which ends its claim, and the
publish starts over.

A retire can still come between that look and the commit. So a challenge carries the catalogue's size, and the leader calls
a release's receipts stale if a name under it has gone since. The publisher then gets new ones, and looks again. No logged
rule or message changes.

**Test.** `a_release_is_not_bound_while_one_of_its_files_is_retired`,
`a_release_is_not_bound_if_a_name_under_it_went_after_its_receipts`, `a_release_is_not_bound_however_many_entries_follow_the_retire`.

**Cost.** One more look-up for a release of several commits. The leader reads the entries since the challenge. If
those are over 16,384 it lists the names under the release instead, since a sender could claim any size. Reading only the last
16,384 missed a retire behind a flood, and refusing then would let any large publish starve the others.

Found by: the audit of 0.3.0.
