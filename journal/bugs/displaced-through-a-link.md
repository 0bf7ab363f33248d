# A displaced file could leave the install

**Showed:** with a link at `.ridgeline-local/displaced/1`, which a release could plant under 0.3.0, an edited file was moved to
the folder that the link named.

**Cause:** the check for links looked at `1/`, and with that slash the system follows one.

**Fix:** it looks at each folder by its plain path.

**Test:** `links_and_folders_among_an_installs_own_files_are_cleared_and_not_followed`.

**Cost:** none.

Found by: a review of the fixes near it.
