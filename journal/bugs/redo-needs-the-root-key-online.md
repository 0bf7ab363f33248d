# A redo needs the root key on the network

**Shows:** with an `outbox` in its settings, `registry redo` exits 1. If the restore lost a retire or a move, delivery then waits.

**Cause:** the redo reads from the origins and the registry as the operator, and each of its changes depends on the last. Those are orders, which name the era and
entry that they follow, and so cannot wait in a file.

**Still open.** Two ways were weighed, and neither was built.

- To ignore the `outbox` would pass the test, and help nobody whose key is really offline. It would also send changes from settings that promise to send none.
- A real fix is a signed permit for one era, with which a node's key may read the origins and make the redo's changes. That is a new kind of author in the rules, the
  origins' check of purges and `key undo`. Accounts would still need a second trip to the key.

Until then, take the key to a host that reaches the overlay, and use settings without the `outbox`.

**Test:** the expected failure `delivery_resumes_after_a_restore_with_the_root_key_offline`.

Found by: a tester of restores.
