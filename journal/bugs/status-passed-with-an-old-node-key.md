# `status --check` passed while a node's replaced key was admitted

**How it showed.** A restore, a time-out or an outbox that was not submitted left the registry without a rotation. The old key, which may be stolen,
opened links, and nothing said so.

**Cause.** `status` compared the folder with the overlay only for expulsions.

**Fix.** It compares keys too, names the node, and fails the check. The JSON has `rotations_not_in_force`.

**Test.** `status_says_while_the_registry_still_admits_a_nodes_old_key`.

**Cost.** Nothing.

Found by: a tester of the operator's tools.
