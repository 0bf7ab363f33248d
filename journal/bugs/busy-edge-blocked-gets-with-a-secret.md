# One busy edge of two blocked every get with a secret

**How it showed.** Beside an edge that always said "busy", a get with a secret timed out after a minute, for secret and
public names alike. It came with the rule that a denial waits for a busy edge.

**Cause.** `SecretFile::find` asks for each folder above the name. Most are absent, and each of those denials waited for a
second edge.

**Fix.** A first search takes one edge's denial after 1 s. Only if it finds nothing is the search repeated under the strict rule.

**Test.** `an_edge_that_stays_busy_keeps_nothing_from_a_player_with_a_secret`.

**Cost.** A path that a secret release lacks takes two searches. A liar that denies the release while the honest edges are late
learns the hash of the path. The player cannot tell that from an honest denial beside a busy liar, so one of the two had to give.

**Still open.** That leak has no test of its own. [A wrong secret](secret-release-hid-names.md) leads to the same ask, and has one.

Found by: a review of the fixes near it.
