# One bad file kept every old key

**Found by** a tester of clients.

**How it showed.** A gateway had two files of token keys, and one was deleted. A stolen key in the other was then replaced, and its
tokens still published. An edge's files of ticket keys had the same fault.

**Cause.** A reload failed as a whole if any one file could not be used.

**Fix.** Each key remembers its file, and only the file that fails keeps its earlier keys. Dropping those was rejected: a job that
rewrites a key set and fails half way would take every player's ticket away.

**Test.** `a_file_of_token_keys_that_is_gone_holds_back_no_change_of_another`. **Cost:** none.
