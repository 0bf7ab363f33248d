# A killed publish left a release without its files

**How it showed.** A publish stalled for longer than its folder's expiry, bound the manifest, and was killed before it
could bring the files back.

**Cause.** The files were looked up only after the manifest's commit.

**Fix.** They are also looked up just before it. If one is retired, the upload is aborted, which ends its claim, and the
publish starts over.

**Test.** `a_release_is_not_bound_while_one_of_its_files_is_retired`.

**Cost.** One more look-up for a release of several commits. A retire within that last round trip is still mended only
afterwards.
