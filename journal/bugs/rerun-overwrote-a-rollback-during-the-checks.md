# A rerun overwrote a rollback that came during the checks

Overtaken by [reruns.md](../reruns.md): a start is now a fact with the channel's position.

**How it showed.** The channel was rolled back while a publish of 60,000 files was listing them. The publish was killed
later, and its rerun moved the channel.

**Cause.** The start was logged only after the checks, so the rollback was older.

**Fix.** It is logged while they run. The publish then looks at the channel once more, and if that has moved since its
first look, adds an entry to the channel's log, which stops a rerun.

**Test.** `the_rerun_of_a_publish_that_ended_in_its_checks_leaves_a_rollback_alone`. No test hits the few round trips
that the second look covers.

**Cost.** A publish that is refused has begun too. It leaves its name in the history, and once it is put right it moves the
channel only if nobody has meanwhile.

Found by: a tester of publishers and players.
