# `update` exited 0 with a file missing

**Showed:** a release recomposed an accent on ZFS, or added `TEXTUR~1.PAK` beside `textures-high.pak` on FAT.

**Cause:** removing or displacing one name took the other away. Only a change of case was foreseen.

**Fix:** a new path with the inode of a dropped one is placed anew. A name with `~` that is found, but not listed in its folder, is
another file's short name and is refused. The commit ends by looking for every entry. The first try failed on zfs-fuse,
where the kernel still finds a moved file under its other spelling, so a file that has gone need not be displaced.

**Tests:** `a_name_whose_accent_is_recomposed_stays_installed`, `a_short_name_takes_no_other_file_away`.

**Cost:** two `lstat` calls for each entry in an update that changes something.

Found by: the audit of 0.3.0.
