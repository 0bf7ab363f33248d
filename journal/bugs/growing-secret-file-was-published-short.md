# A growing secret file was published short

**How it showed.** `publish FILE --secret` exited 0 for a file that was still being written, and bound the name to its
start for ever.

**Cause.** Only the encrypted copy was checked before the commit. Folders are listed again, but a single file was not.

**Fix.** `guard_file` compares the file with its listing just before the commit.

**Test.** `a_secret_file_that_grows_during_its_publish_is_not_bound`.

**Cost.** Nothing.

Found by: the audit of 0.3.0.
