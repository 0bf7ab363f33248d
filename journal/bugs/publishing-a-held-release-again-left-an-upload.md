# Publishing a held release again leaves an unfinished upload

**How it shows.** A held release is published again without the delta that it had. The publish succeeds, and `publisher list` shows `UNFINISHED`
bytes for a day. `retire --now` says that an upload has the content, and `publisher abort-uploads` frees it.

**Cause.** The small files are packed into another tree than before. The publisher uploads that, and the registry gives held names their old trees back.

**Fix.** Such a publish aborts its upload after the last commit. Origins then delete the trees that no name has, within seconds, and keep all that was
committed. If the abort fails, they stay for a day as before.

**Test.** `a_held_release_that_is_published_again_leaves_no_unfinished_upload`.

**Cost.** One entry of history, only when a held name was packed otherwise.

Found by: a tester of plain use.
