# A stolen replica's false record locks an honest replica out

**How it shows.** A node follows a stolen replica whose table of members says that an honest replica is expelled, under a higher
serial. With the thief gone and the node restarted, it still refuses that replica's bulletins. If the row is not an expulsion, the node
returns at once.

**Cause.** A node keeps the newest record of each replica in `known-replicas`, across eras, so that an expelled one cannot return by
recovering. It takes those from the table of members, whose rows only the bulletin's signer vouches for. It needs a changed program,
since ours lists only what the operator has signed.

**Still open. No rule in the follower alone can fix it.** Take two replicas, A and B, each of whose tables says that the other is expelled.
A node has followed A, restarts, and hears only B. If A is the thief, it should follow B. If B is, it must not. Both have credentials from the
operator, and a thief chooses its era, sequence and serials freely, so the node receives the same bytes in both cases. Any rule that lets the
honest replica back in therefore lets an expelled one take over a node that knew of its expulsion. Refusing is the safer of the two.

**Left to try.** The node needs the operator's signature, which the leader checks and then drops: the log holds only the row.

- Signed rows would change the tables that released launchers decode, so the signatures must travel beside them: from the command to a file on
  each replica, and by a new request through the cores.
- The signed expulsion is not enough. Expulsions that 0.3.0 committed have none, so a node must go on believing bare rows, and may drop them
  only once their signer is discredited. If any expulsion did that, an old thief could show that of an honest replica which has since been retired.
  So the operator must sign a new statement, that a key was stolen.
- A thief that lied within the true era has also set the node's mark and filled its catalogue, and both would have to go.

That is a new record, a new file on every node and a new request, and it was not built. Until then, stop the node and delete `known-replicas` and
`follower` from its data folder.

**Tests.** In `follower/tests/following/usurpers.rs`, `a_thiefs_false_record_of_an_honest_replica_does_not_lock_it_out` is expected to fail.
`an_expelled_replica_gains_nothing_by_listing_the_honest_one_as_expelled` is its mirror image, and
`a_node_that_a_false_record_has_locked_out_returns_without_two_of_its_files` is the way out.

Found by: a review of the fix.
