# A group's removal failed the signing of its names

**How it showed.** `key resign` and `retire --undo` exited 1, with "it does not store these names for this key", if `--remove-group` landed while they ran.

**Cause.** `take_over` found each name's group once, and asked only that one for receipts. So did the earlier question of an undo,
whether origins still have the bytes, which `key undo` and the redo ask too. The first fix missed that question, and a second tester found it.

**Fix.** After a failure both read the account again. If the groups have changed, they find the names anew. The registry passes over those that are signed already.

**Tests.** `names_are_signed_again_though_their_group_is_removed_meanwhile`, `the_bytes_of_names_are_found_though_their_group_is_removed_meanwhile`.

**Cost.** One more call to the registry after a failure.

Found by: a tester, with `lab check`.
