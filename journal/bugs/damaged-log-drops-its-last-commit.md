# One flipped bit dropped the log's last commit in silence

## How it showed

With one bit flipped in the header of `log.redb`, a lone replica started, said `ok`, and had forgotten its last revocation.

## Cause

With one sync for each commit, redb cannot tell a damaged commit from a torn one, and falls back to the commit before.

## Fix

The log uses redb's two-phase commit, after which a bad last commit is an error. The replica exits and names the damage.

## Test

`a_flipped_bit_in_the_logs_header_drops_no_entry_in_silence`, in `tests/registry/recovery.rs`.

## Cost

Two syncs for each commit to the log, where there was one.

## What failed, and what is left

The broken seal alone would make a lone replica wait, but the operator's `recover --force` would then lose the entry
unawares.

No checksum covers the bit that says which commit is the last. So if the other slot has a later commit, the log is opened
from a copy in which redb checks both (`raft/last_commit.rs`). Changing the file itself could have hidden a damaged slot.
`a_flip_of_the_bit_that_names_the_logs_last_commit_drops_no_entry_in_silence` shows it.

Found by: the audit of 0.3.0.
