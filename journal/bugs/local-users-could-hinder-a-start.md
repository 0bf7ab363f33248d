# Another local user could hinder a node's start

**How it showed.** Any user could lock `log.redb` or `index.redb`, and the node then did not start. One who made
`/dev/shm/ridgeline-UID` first had every restart of a replica count as a lost disk.

**Cause.** Whoever can read a file can lock it, and data folders were open to all. The folder of seals had one fixed name.

**Fix.** A node takes others' permissions off its data folder. Seals go to the first private folder of that name with any ending, and a random
ending is drawn if the plain name is taken.

**Tests.** `other_users_cannot_reach_the_files_of_a_claimed_folder` and
`a_stranger_who_takes_the_folder_s_name_keeps_no_log_from_being_sealed`.

**Cost.** A backup job must be the folder's owner, in its group, or root.

The filter's socket names [were fixed later](local-user-could-take-the-filter-away.md).

Found by: the audit of 0.3.0.
