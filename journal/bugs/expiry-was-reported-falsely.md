# Replays did not expire, and a stream came back unplayable

**How it showed.** A `publish` without `--each` made a release of the folder, which kept every replay while `expire` said "on".
`retire --undo` brought back a stream's names but not its channel.

**Cause.** A release at an expiry's own name never expires. The undo knew only names.

**Fix.** `publish` refuses a new release at an expiry's name. A recursive undo makes each deleted channel again whose last live
playlist it has brought back.

**Test.** `tests/cluster/publishing/loose/expiries.rs`.

**Cost.** One more question for each release that is published.

Found by: a tester of a studio's week.
