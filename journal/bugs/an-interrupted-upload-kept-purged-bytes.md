# An interrupted upload kept purged bytes

**How it showed.** `retire --now` said "deleted" while another file with the same bytes was being uploaded. That upload sent two more trees and died.
Origins kept about 24 MB of the purged file for ten minutes. They also kept, at the moment of the answer, an end of it that reached into the upload's next tree.

**Cause.** To let [such a publish go on](a-purge-failed-an-unrelated-publish.md), origins kept the other trees of an upload that a purge had aborted.
Nothing compared later trees with the purged file, and no comparison finds less than a chunk.

**Fix.** An aborted upload again loses all of its trees. The list of interrupted uploads is gone.

**Tests.** `an_upload_that_a_purge_has_aborted_keeps_no_tree_that_it_sends_afterwards`, `a_publish_under_way_outlasts_a_purge_and_keeps_no_end_of_the_file_in_its_next_tree`.

**Cost.** The publish sends everything again, as a new upload.

Found by: a tester of the last fixes.
