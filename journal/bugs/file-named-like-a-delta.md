# A release came back without a file that was named like a delta

**How it showed.** A build may have `.ridgeline` folders below its top. If a file there was called `delta-…` or `ancestors` and was under a
revoked key, `retire --undo` and `key resign` served the release without it, and exited 0. `retire --recursive --undo` left it retired in silence.

**Cause.** `is_short_cut` looked only at the end of a name, so it took the file for a part that players can do without.

**Fix.** It is given the release, and matches only that release's own folder.

**Tests.** `a_release_does_not_come_back_without_a_file_that_is_named_like_a_delta`,
`a_release_is_not_signed_again_without_a_file_that_is_named_like_a_delta`, `an_undo_names_a_file_like_a_delta_that_it_leaves_retired`.

**Cost.** An undo of a folder of deltas alone now lists those that it leaves, and exits 4.

Found by: a review of the publisher's commands.
