# In one folder that ignored case, `a` took the place of `A`

**Showed:** with `chattr +F` on one folder of an install, a release with both names displaced one, and `update` exited 0.

**Cause:** names are tried in a scratch folder, which minds case there. The commit's last check found something at both paths.

**Fix:** that check also fails if two different entries whose names fold alike are one inode, and the commit is taken back.

**Test:** `two_files_that_turn_out_to_be_one_are_taken_back`, which merges them with a hard link.

**Cost:** such a release is refused only after its download. The old file comes back under the other spelling, which
that folder takes for the same name.

Found by: a review of the fixes near it.
