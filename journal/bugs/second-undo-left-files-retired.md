# An undo that was tried again left files retired

**How it showed.** `retire --undo` overlapped the retire of 12,000 files, and said to try again. The second try exited 0
with the release live and 7,907 of its files held.

**Cause.** The first try had restored the manifest and retired it again. An undo took only the files that were live just
before the latest retire.

**Fix.** It also takes those that were live when the release was first bound. The manifest still rules out neighbours.

**Test.** `an_undo_that_a_retire_overtook_brings_every_file_back_when_it_is_tried_again`.

**Cost.** One more listing of the release.

Found by: a tester of the registry and origins.
