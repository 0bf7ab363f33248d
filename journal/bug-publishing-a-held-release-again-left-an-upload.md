# Publishing a held release again leaves an unfinished upload

**How it shows.** A held release is published again without the delta that it had. The publish succeeds, and `publisher list` shows `UNFINISHED`
bytes for a day. `retire --now` says that an upload has the content, and `publisher abort-uploads` frees it.

**Cause.** The small files are packed into another tree than before. The publisher uploads that, and the registry gives held names their old trees back.

**Still open.** No fix was tried. Committing the old trees would need receipts for them, which changes the path that every publish takes, and nothing is lost.

**Test.** `a_held_release_that_is_published_again_leaves_no_unfinished_upload` is expected to fail.

Found by: a tester of plain use.
