# The rerun of a killed publish overwrote a rollback

**How it showed.** The channel was rolled back during a publish, which died between its commits. The rerun moved the
channel.

**Cause.** A rerun was dated by the manifest, which had not been bound.

**Fix.** It is dated by the earliest name that the build has, or that is one of the release's own parts.

**Test.** `the_rerun_of_a_publish_that_bound_only_a_file_leaves_a_rollback_alone`.

**Cost.** A file of the build that was published separately dates it too, so the move may then need `channel set`.
