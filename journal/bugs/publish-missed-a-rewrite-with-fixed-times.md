# `publish` mixed two builds that had fixed times

**Showed:** a build with fixed times and lengths was written over the folder during a secret publish. It exited 0, with one file old and one new.
A source that became a pipe hung the command.

**Cause:** a change was told by length and time of writing, which a build can put back. A second read catches most others, but blocks that an earlier
release has are not read again. A source's kind was checked only at the start.

**Fix:** one stamp for listings and for single sources, which on Unix also has the inode's time of change. A file with several names has none, because a build
cache that links it again would fail every publish. Windows has such a time, but what else moves it there could not be tried. The kind is checked at each opening.

**Tests:** `a_listing_sees_a_rewrite_that_keeps_length_and_time_but_not_a_new_link`, and `a_source_that_is_no_longer_a_regular_file_is_not_opened`.

**Cost:** a `chown`, a `chmod`, or a hard link that is made and removed again, during a publish now fails it, and it must be repeated.

**The second fix.** That left files with other hard links, and Windows. Hashing only those again was the plan, but no stamp proves anything: a write through a
memory map or one long `write` changes bytes after the times were set, and FAT has no time of change. So every source is hashed again just before the commit, which
reads the build once more. The tests are `a_release_is_not_committed_after_a_rewrite_that_no_stamp_shows` and
`a_rewrite_of_a_linked_source_that_keeps_length_and_time_is_seen`. A folder that holds a mix for the whole publish is published as it is.

Found by: a tester of plain use.
