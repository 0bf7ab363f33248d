# `retire --now` overlooked two kinds of copy

**How it showed.** It said "deleted", with both lists empty, while origins had the bytes:

- of a small file that had been published before a release that lists it;
- in the group that the publisher had before `publisher set --group`.

**Cause.** A publish packs all of its small files, so that a rerun makes the same trees. One that is live keeps its binding, so no binding names the
second copy. And only the present group was asked.

**Fix.** For each release over an older, deleted file, the command lists the names in trees that have enough leaves which no binding claims. Leaving
such files out of new trees would not help what is stored, and would keep a publish from resuming. For an account that has ever changed, it asks the
origins of every group.

**Tests.** `a_file_is_not_called_deleted_while_its_release_has_packed_it_once_more`, `the_origins_of_a_publishers_earlier_group_are_asked_too`.

**Cost.** A listing of each such release. The unclaimed leaves may be another file's, and a silent origin may never have been this publisher's, so it can say
"withdrew" with no need. A copy that a call from Rust packed outside any release is still not found.

Found by: a tester of plain use.
