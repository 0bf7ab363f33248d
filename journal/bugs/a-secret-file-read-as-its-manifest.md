# With no secret, a secret file was read as other bytes

**How it showed.** `get -o -`, `get --range` and `ridgeline_read` of a single secret file gave its encrypted manifest, and said that all was well.

**Cause.** Those calls give a release's manifest, and looked at its header only if they had a secret.

**Fix.** With none, they read the header first and refuse a secret one. It does not tell a single file from a release, so both are refused.

**Test.** `a_secret_file_gives_no_bytes_without_its_secret`. The set-up `store_by_name` had used the bug to get encrypted bytes, and now uses HTTP.

**Cost.** One more segment when a public manifest is read in those ways.

Found by: a tester of the clients.
