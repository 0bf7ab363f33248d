# Very deep names killed replicas at every start

**Showed:** Retiring 4,096 names that were 500 folders deep took 1.9 GB on every replica, and held a revocation up for
13 to 16 s. Under a memory limit the entry ended the replica again at each replay.

**Cause:** the rule looked up and kept every folder of every name.

**Fix:** it keeps at most 4,096 folders that are no releases, which changes no outcome, so an entry that is already
logged replays in little memory. The leader refuses a change or a check with more than 65,536 folders in all. Clients
and expiries cut their batches to fit.

**Test:** `very_deep_names_are_retired_a_few_at_a_time`.

**Cost:** a command of 0.3.0 is refused if a full batch of its names is on average over 16 folders deep.

Found by: the audit of 0.3.0.
