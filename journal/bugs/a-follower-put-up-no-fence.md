# A cancelled retire landed after a follower had started

Found by reading the code.

**How it showed.** A `retire` was cancelled, and `publish --each --follow` was started for the same folder. It found the file published. The retire then landed, and the follower never looked at that file again.

**Cause.** Only `--each` without `--follow` put up a [fence](fences-were-too-few-and-too-wide.md). A fence needs a commit, and a follower must not end because the registry cannot commit.

**Fix.** The follower puts up the same fence before its first pass, and tries again through an outage as it does for its files.

A tester of this fix found that 8 of 42 followers ended if a restore made the fence's order stale. That refusal now counts as temporary for every command, as it did for a publish.

**Test.** `a_cancelled_retire_does_not_land_after_a_follower_has_started`, and `an_order_that_has_gone_stale_is_worth_another_try`.

**Cost.** One small commit for each start of a follower.
