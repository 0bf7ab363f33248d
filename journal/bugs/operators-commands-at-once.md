# The operator's commands overwrote each other's work

**How it showed.** With the root key offline, two commands at once wrote the same outbox file. Both exited 0, and one change, which might be a
revocation, was gone. Numbers also began again once the files had been moved away, so the next move overwrote them. Two runs of
`overlay add` could issue one id twice, or leave an edge out of `edges.toml`. A `rotate` that was looking at the nodes overwrote a forced
expulsion in the folder. Two runs of `ticket key` printed different keys, of which the file kept one.

**Cause.** Each read the folder, and later wrote what followed from that.

**Fix.** `outbox.last` keeps the last number, and is locked while a file is written. If it cannot be opened the command goes on, so that
nothing stops a revocation. `create`, `add` and `sync` take `members.lock`. Only an expulsion may replace a record that is as new as itself.
A ticket key never replaces a file.

**Test.** `no_parcel_takes_the_name_of_another_even_of_one_that_was_carried_away`,
`nodes_that_are_added_at_once_are_all_listed_and_none_is_issued_twice`, `a_new_replica_becomes_a_seed_and_lets_the_first_go`,
`a_ticket_key_that_is_made_twice_at_once_is_one_key`.

**Cost.** `add` and `sync` wait for a change that is under way.

Found by: a review of the operator's commands.
