# Mending a release vouched for a thief's list

**How it showed.** A thief gave the studio's release a list of ancestors, by `channel set --delta`. Origins then lost a tree, and the studio published the release again.
The thief's `once` file outlived the revocation.

**Cause.** A publish that mends makes the list as it was published, whatever it vouches for. That put the thief's list in the signing record, so `key resign` signed it.

**Fix.** It makes such a list only if the release's own publish had bound it. Any other has a tree of its own, and players do without it.

**Test.** `mending_a_release_does_not_vouch_for_a_list_that_a_thief_gave_it`.

**Cost.** A list that was added later is mended only on a machine that can vouch for it.

Found by: a tester, by reading.
