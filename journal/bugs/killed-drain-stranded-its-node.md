# A drain that was interrupted stranded its node

**How it showed.** Ctrl-C ended `overlay drain` while it waited, and the registry then committed the change. From then on `resume`,
`rotate`, `apply` and `sync` all exited 1, and the only way on was to expel a healthy node.

**Cause.** The folder got the new record only after the registry had answered, so it looked like one from a backup.

**Fix.** The record is written before it is sent, and taken back only if the registry refuses it.

**Test.** `a_drain_that_is_killed_while_it_waits_can_be_repeated_and_undone`.

**Cost.** A command that is killed before it sends leaves a record that is not in force, as a time-out does. A rerun or `overlay sync`
delivers it.

Found by: a tester of the operator's tools.
