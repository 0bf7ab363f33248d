# With a damaged record, an install that had a linked folder could never be updated

**How it showed.** The player had moved `data/` to another drive and linked it. Once the record was damaged, every `update` exited 1.

**Cause.** The [fix for damaged records](damaged-record-keeps-dropped-files.md) let the survey follow that link. Its search for
other copies then looked at the path again, and took it for a mere link. The commit displaced it, missed its files, and took all back.

**Fix.** The survey looks at each path once.

**Test.** `an_update_after_a_damaged_record_keeps_a_folder_that_was_moved_and_linked`.

**Cost.** None.

Found by: a tester of the clients.
