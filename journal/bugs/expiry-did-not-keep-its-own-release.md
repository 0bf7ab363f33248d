# A longer expiry on a release did not keep it

**How it showed.** `expire /studio/nightly/41 --after 100years` was listed as on. The expiry of `/studio/nightly` retired the release all the same,
and left its files. So it did a single file.

**Cause.** An expiry passed over the names under an inner one's folder, but not that name itself.

**Fix.** It passes over that too, so a name with an expiry of its own never expires.

At first the inner expiry retired it, if there was one above, after the longer of the two spans. But a thief could then set one above, and have the
owner's retire a release beyond `key undo`. And a key for a folder could retire the release with that folder's name. Having the outer one do it would
let a thief shorten the inner span to the same end.

**Test.** `a_release_or_a_file_with_an_expiry_of_its_own_stays`.

**Cost.** Such a name stays past its span, until it is retired or its expiry removed.

Found by: a tester of the operator's tools.
