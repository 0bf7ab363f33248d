# A recursive purge misses a name whose publish a restore had lost

**Shows:** `retire FOLDER --recursive --now` says "deleted" and exits 0. Origins keep the lost name's bytes for the hold, and the job's rerun serves it again. It is open.

**Cause:** the purge takes its names from the registry alone.

**Tried and undone:** in a registry that has been restored, asking each origin for the folder's files that no name is bound to, and having those names barred and their bytes erased.
A tester found three faults, which were worse:

- One large folder filled the table of bars for good, so that later redos could bar nothing.
- Origins never hear of a bar, so a second restore lost it. A newer backup had the name live with no bytes.
- It took a release that a lost move had given to a channel.

To delete such names safely, the catalogue needs an entry for the purge of a name that it never bound. That is a new format.

**Not taken:** refusing the purge until the redo. A leak would be served as delivery resumes, and a purge after the redo missed the name too.

**Left to try:** only listing those names, and exiting 1. That found the name in a test. But origins' lists do not tell a lost publish from an upload that is under way.

**Test,** expected to fail: `a_recursive_purge_before_the_redo_misses_no_name_whose_publish_was_lost`.

Found by: a tester of restores.
