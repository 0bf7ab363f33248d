# A stolen replica's false record locks an honest replica out

**How it shows.** A node follows a stolen replica whose table of members says that an honest replica is expelled, under a higher
serial. With the thief gone and the node restarted, it still refuses that replica's bulletins. If the row is not an expulsion, the node
returns at once.

**Cause.** A node keeps the newest record of each replica in `known-replicas`, across eras, so that an expelled one cannot return by
recovering. It takes those from the table of members, whose rows only the bulletin's signer vouches for. It needs a changed program,
since ours lists only what the operator has signed.

**Still open.** No fix was built. A sound one has each row carry the operator's signature, which changes the tables that released
launchers decode. Forgetting an era's records on leaving it is not enough: a thief can lie within the true era, before its expulsion.

**Test.** `a_thiefs_false_record_of_an_honest_replica_does_not_lock_it_out` in `follower/tests/following/usurpers.rs` is expected to fail.

Found by: a review of the fix.
