# `retire --now` says "deleted" while an unfinished upload keeps the same bytes

**How it shows.** A publish of two small files is stopped after one origin has their tree. One file is then published alone, and
retired with `--now`. The command says "deleted", and that origin's pack still has the file, until `abandon_after_seconds` have passed.
No name leads to it.

**Cause.** A purge frees the trees of a name. The first upload made another tree, which the catalogue never heard of.

**Still open.** No fix was built. Origins report only the total of a publisher's unfinished bytes, so the command cannot tell whether
they include this file. Saying "withdrew" whenever that total is not zero would do so during every publish, and make each `--now` wait
for origins. Aborting all uploads would break running publishes, and delete the trees that a restore has spared.
`publisher abort-uploads` erases the bytes, which the test checks.

**Test.** `a_file_is_not_called_deleted_while_an_unfinished_upload_has_its_bytes` in `tests/cluster/publishing/collection.rs` is
expected to fail.

Found by: a review of the fix.
