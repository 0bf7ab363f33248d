# A release deleted and wrote files outside its install

**Showed:** a link at `data/.ridgeline-local/stage` made the next update empty the player's documents. On ZFS and on ext4 that
ignores case, two spellings of one name led the commit through a link that it had just made.

**Cause:** only `.ridgeline` at the top was reserved, our own folders were followed if they were links, and a list of spellings
decided which paths are one.

**Fix:** a manifest cannot hold `.ridgeline-local` at any depth. Links and folders among our own files are cleared under the lock.
Each folder that gains a name has its names made in a scratch folder, after ours, unless all are plain ASCII. The commit goes
through no link but the player's. Trying every name was rejected: it doubles the files that a first install makes.

**Tests:** `releases::confinement`, `a_release_with_two_spellings_of_one_name_is_refused_before_any_change`.

**Cost:** one `lstat` for each folder above each changed path, and an empty file for each name in a folder with an unusual one.

Found by: the audit of 0.3.0.
