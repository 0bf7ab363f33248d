# A test of restores went on before origins had deleted anything

**How it showed.** Once, under load, `key resign` exited 0 in
`one_lost_name_does_not_keep_the_others_from_being_signed_again`.

**Cause.** The set-up published two trees, deleted one, and waited for `origin_trees` to be 1. That gauge is sampled, and
still showed the moment between the publishes. The registry was restored 0.35 s after its start, so origins kept the tree,
and the command was right.

**Fix.** The set-up first waits for 2. No assertion has changed.

**Test.** That one, and the others in `tests/cluster/undo/restores.rs`.

**Cost.** None.

Found by: the full test run.
