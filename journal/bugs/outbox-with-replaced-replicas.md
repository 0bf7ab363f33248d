# A whole outbox did not deliver its revocation

**Showed:** once the replicas named in the oldest file were replaced, `overlay submit outbox/*.toml` timed out on that file
and never reached the revocation. Submitting a drain and its resume again exited 1.

**Cause:** each file went only to its own replicas, and a time-out ended the command. A record that a later one had
replaced counted as refused.

**Fix:** a file goes to the replicas that it or a later file names. The union of all files was rejected: it would offer a new
revocation to an expelled replica, whose thief could say "done". A refusal is passed over if another of the files has a higher
serial, or the granted key is since revoked. One refused record no longer holds back the others of a `sync`.

**Tests:** `a_revocation_is_delivered_behind_a_file_whose_replicas_are_gone`,
`changes_that_later_ones_replaced_can_be_submitted_again`.

**Cost:** none. A replaced record that is submitted without its successor still exits 1, since it may never have been in force.

Found by: the audit of 0.3.0.
