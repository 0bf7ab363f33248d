# `verify` exited 0 with a game that could not run

**How it showed.** A tool had hard-linked two equal files, of which one was a program. Each run mended one's mode and broke the other's.

**Cause.** The mode belongs to the inode that they shared.

**Fix.** A file with several names and the wrong mode is placed anew. That also leaves a name outside the install as it is.

**Test.** `equal_files_that_were_linked_get_their_own_modes_back`.

**Cost.** One local copy of such a file.

Found by: a tester of the clients.
