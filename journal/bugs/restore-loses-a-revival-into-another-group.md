# A restore loses a revival into another group, and later the bytes

**Shows:** a name is purged after the backup, and published again with `--revive` while its group is full or drained. After a restore the redo exits 0 and edges serve it. One hold later it is lost.
Meanwhile its first group's origins are degraded, and `status --check` exits 5. It is open, and no fix has been tried. 0.4.0 has it too.

**Cause,** by reading: origins compare a name's fate, content and key, and not its group. The restored catalogue has it in the group that has erased it. To the other, the tree has no name.

**Test,** expected to fail: `a_name_that_was_revived_into_another_group_outlasts_a_restore`.

Found by: a check of clients' records.
