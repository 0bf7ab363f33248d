# `channel show` needed a key

**How it showed.** It failed on a build machine whose settings came from `--no-keys`.

**Cause.** Settings that list the registry always asked it, and it answers only those who have a key.

**Fix.** With no key it asks an edge, as a launcher does.

**Test.** `a_build_machine_with_no_key_can_see_where_a_channel_points`.

**Cost.** Nothing.

Found by: the audit of 0.3.0.
