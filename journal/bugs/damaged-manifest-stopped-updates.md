# A flipped bit in the kept manifest stopped every update

**How it showed.** Each run said that a long file had changed, though it was intact. `verify` did not help once that release was retired.

**Cause.** A file with the right digest got its list of chunks from that manifest, even in the second attempt, which is to trust nothing.

**Fix.** That attempt checks the manifest against the hashes in its own header, and does without a damaged one.
Only cutting the files anew was not enough, since staging reads the lists too.

**Test.** `a_damaged_list_of_chunks_in_the_kept_manifest_stops_no_update`.

**Cost.** That attempt and `verify` hash the manifest once more.

Found by: a tester of installs.
