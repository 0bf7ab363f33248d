# A restore made a used group look empty

**Found by** a tester. In `overlay apply` it came with [the fix for removed groups](a-removed-group-was-still-missed.md).

**How it showed.** A group was removed before a backup, and another was drained into it afterwards. After a restore, `overlay apply`
expelled all its origins without `--force`. They had the last copies of files that were in the backup.

**Cause.** The guard, which `overlay expel` shares, believed the restored accounts, and looked only at the heirs of the removals in them.

**Fix.** An unused group stores nothing only while no redo is awaited, and every group in use has a whole origin. The second part
covers `redo --discard`, after which the accounts stay wrong. Until then neither command expels any origin of that group,
since those that would stay count as whole whatever they have.

An expulsion that is delivered late keeps the weaker check. It was judged when it was signed, and the redo waits for that origin until it is delivered.

**Test.** `no_origin_is_expelled_from_a_group_whose_new_use_a_restore_has_forgotten`.

**Cost.** Expelling an origin of an unused group takes a look of about 2 s. It needs `--force` while any group in use has no whole origin.

A tester of this fix found that origins which have given up on a held name's tree count as whole, so the last copies of held names still went. Those origins no longer count here
(`nor_is_one_that_has_the_last_copy_of_a_name_that_is_only_held`).

Another found that `expel` of a dead origin of such a group waited for the redo, which waited for that origin. Letting one that is down go by the ordinary rule was tried and taken back:
new, empty origins then stood in for stopped ones with the last copies. It takes `--force`, as the error says (`a_dead_origin_of_an_unused_group_can_be_expelled_so_that_the_redo_goes_on`). The heir of a lost drain is still unguarded if another publisher uses it.
