# A removed group was still missed

**Found by** a tester.

**How it showed.** `overlay apply` never expelled the last origins of a removed group. If they were stopped, cores reported `degraded`,
and `status` said that some players got only cached files.

**Cause.** The plan, the cores and the verdict went by the groups that have origins, and not by those that publishers use.

**Fix.** The plan lets them go, one in each run, if a publisher has removed the group, none uses it, and it is [known to store nothing](a-restore-made-a-used-group-look-empty.md).
That takes the registry's tables, so with the root key offline they stay. So do those of a group that no account names, since a restore may have lost the account.
Cores count only groups in use as lost. Replicas mark the others in `registry_group_is_unused`, and the verdict passes over those.

**Tests.** `the_origins_of_a_removed_group_are_not_missed_and_apply_expels_them`, `the_last_origin_of_a_group_that_is_removed_too_early_is_not_expelled`.

**Cost.** One gauge for each group. `status` still lists a stopped origin as down, and `--check` fails until it is expelled, since it may be a witness.
