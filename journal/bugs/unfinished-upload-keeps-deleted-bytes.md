# `retire --now` said "deleted" while an unfinished upload kept the same bytes

**How it showed.** A publish of two small files was stopped after one origin had their tree. One file was then published alone, and
retired with `--now`. The command said "deleted", and that origin's pack still had the file, until `abandon_after_seconds` had passed.

**Cause.** A purge frees the trees of a name. The first upload made another tree, which the catalogue never heard of.

**Fix.** Origins list the files of a publisher's unfinished trees for the operator. After its work the command looks there for the same
digests, and for blocks and deltas of a release over the names. It says "withdrew", and names the origins that have any, or do not
answer. It aborts nothing: that would break running publishes, and delete the trees that a restore has spared.

An origin of 0.3.0 knows only the total of unfinished bytes, and is named unless that is 0.

**Test.** `a_file_is_not_called_deleted_while_an_unfinished_upload_has_its_bytes`.

**Cost.** A new request on upload links of level 2. `--now` waits up to 5 s for an origin that hangs, after the names are gone.

**Still open.** The bytes stay until the upload is abandoned, or `publisher abort-uploads` is run. `a_purge_erases_a_file_from_an_unfinished_upload_too` is expected to fail.

Found by: a review of the fix.
