# After a crash, a replica's log could contradict its saved state

## How it showed

In a folder made to match the crash, a replica failed at every start with "the store is corrupted". `registry recover` on that
folder applied entries that were never committed, on top of the ones that had replaced them. It also applied a log that began
after the saved state, as in a copy of a running replica's folder, and left out what lay between without a word.

## Cause

A new leader makes a replica cut its uncommitted entries. The replica does not wait for that write, since no later write to the log
can pass it. But the state is another file, and a snapshot or a change of replicas is saved there at once. openraft mends
only a log that is shorter than the state, and `recover` checked nothing.

## Fix

Before either uses the log, `Log::fit_to` drops one that lacks the state's last entry, and refuses one that begins after it.
Waiting for the cut would not mend a folder that 0.3.0 left so.

## Test

`raft/storage_tests.rs`, which also runs openraft's own tests of storage. Those passed as the code was.

## Cost

None.

Found by: a review of the storage against openraft's contract.
