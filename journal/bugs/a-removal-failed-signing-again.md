# A group's removal failed the signing of its names

**How it showed.** `key resign` and `retire --undo` exited 1, with "it does not store these names for this key", if `--remove-group` landed while they ran.

**Cause.** `take_over` found each name's group once, and asked only that one for receipts.

**Fix.** After a failure it reads the account again. If the groups have changed, it finds the names anew. The registry passes over those that it has signed already.

**Test.** `names_are_signed_again_though_their_group_is_removed_meanwhile`.

**Cost.** One more call to the registry after a failure.

Found by: a tester, with `lab check`.
