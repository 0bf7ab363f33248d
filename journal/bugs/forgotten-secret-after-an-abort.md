# A forgotten secret went out after an aborted rollout, or on a rerun of `--each`

**How it showed.** Both published in the clear without `--public`.

**Cause.** The rule read the channel's moves and not its rollout's. `--each` asked about the first file of each folder, and a name
that is published always passes.

**Fix.** The rule reads both logs. `--each` asks about a name that nobody has, and if that is refused, about each file up to the
first new one.

**Test.** `after_an_aborted_secret_rollout`, `a_new_file_beside_a_secret_needs_public_though_the_first_is_published`.

**Cost.** A rerun beside a secret takes a round trip for each file, unless it has `--public`.

Found by: testers of a studio's week and of publishers' rights.
