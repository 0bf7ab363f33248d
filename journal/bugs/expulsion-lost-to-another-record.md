# An expulsion lost to a record that its signer had not seen

**How it showed.** In three ways:

- `overlay expel --force` at the same moment as `overlay rotate` left the node active in the folder and in `edges.toml`. If the rotation
  reached the registry first, the expulsion was refused.
- With the root key offline, a folder from a backup could not expel a node that had changed since. `submit` refused the serial, and
  a rerun signed the same one.
- From such a folder, `drain` and `resume` readmitted an expelled node with its old key.

**Cause.** An expulsion had the next serial, like any record, and the registry keeps the highest. And a forced one takes no turn, so it could
fall between another command's check and its write.

**Fix.** An expulsion's serial leads the last known one by 1,024. `records.lock` is held just while records and lists are written, and waited for
only 5 s, since its holder may be suspended. A rule in the registry that expulsions are final would do the first job too, but only once every replica has it.

**Tests.** `a_forced_expulsion_outlasts_a_rotation_at_the_same_moment`, `an_offline_folder_from_a_backup_expels_a_node_that_has_changed_since`,
`an_offline_folder_from_a_backup_readmits_no_expelled_node`, `an_expulsion_does_not_wait_for_ever_for_a_suspended_command`.

**Cost.** The edge list's number jumps too. Expulsions that 0.3.0 signed have no lead.

Found by: a review of the operator's commands.
