# A cache overwrote a file named `owner`

**Found by** a tester of clients.

**How it showed.** `cache --dir` may be given a folder with other files. One named `owner` was overwritten if it did not end in a line end.

**Cause.** Any such file was taken for the cache's own claim, cut short by a crash.

**Fix.** In a shared folder, a torn claim must be the start of the cache's own line, or zeros. Anything else is refused.

**Test.** `in_a_shared_folder_only_a_torn_line_of_its_own_is_overwritten`.

**Cost.** A cache whose claim has rotted in both copies does not start until they are deleted.
