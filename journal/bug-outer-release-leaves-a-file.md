# Deleting an outer release leaves one of its files in silence

**How it shows.** A release lists `data/level`, and another is later published as its `data`. `retire --now` of the outer
one exits 0, and that file is still served. It counts only among the other names.

**Cause.** `retire` drops every name under an inner release before it reads the manifest, so the file is not seen to be spared.

**Left open.** No fix has been tried. Judging those names by the manifest too would make `--now` refuse, but must not take
the files of an inner release that is held.

**Test.** `deleting_a_release_leaves_no_file_of_it_served_in_silence`, which is expected to fail.

Found by: a tester of the fixes to publishing.
