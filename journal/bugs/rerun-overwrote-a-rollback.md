# The rerun of a killed publish overwrote a rollback

Overtaken by [reruns.md](../reruns.md): a start is now a fact with the channel's position.

**How it showed.** The channel was rolled back during a publish, which died between its commits. The rerun moved the
channel.

**Cause.** A rerun was dated by the manifest, which had not been bound.

**Fix.** A publish with `--channel` first logs its start, as an entry that moves nothing. A rerun is dated by that, or by
the earliest name that the build has, since older programs log no start. Names alone were tried first, and missed a
publish that dies during its upload, which is most of its time.

**Test.** `the_rerun_of_a_publish_that_bound_only_a_file_leaves_a_rollback_alone`,
`the_rerun_of_a_publish_that_bound_nothing_leaves_a_rollback_alone`,
`the_rerun_of_a_small_files_publish_that_bound_nothing_leaves_a_rollback_alone`.

**Cost.** One more commit and about 100 bytes of history. Small files were spared that at first, for the sake of live
video, but their reruns then overwrote rollbacks. No rule can do without the entry: a rerun that left no trace looks just
like the first publish after a rollback, which must move the channel. With `--if-at` a rerun needs none, so none is logged
(`a_publish_that_says_where_its_channel_is_logs_no_start`). A file of the build that was published separately dates it too, so the move may then need `channel set`.

Found by: the audit of 0.3.0.
