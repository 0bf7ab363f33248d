# An origin kept purged bytes once their publisher had left its group

**How it showed.** An origin was down, and had lost its index, while a name was purged and its publisher moved to another group. It then
kept the bytes for a week. One that had only not read the binding yet kept them for a day.

**Cause.** The index skips the bindings of other groups' publishers, going by today's table. The tree then looked like an upload.

**Fix.** A publisher can leave a group only with no live or held name. So such a binding ends any copy of its trees here, unless a
restore may have lost a publish of them. The first version went by the rule for purges, and a tester showed that a new publish in the other group then deleted
copies that a later backup needed. So once the registry has been restored or recovered, it ends only a tree that is known to be just an upload.

**Tests.** `an_origin_that_reads_a_purge_after_its_publisher_has_left_the_group_deletes_the_bytes`, and the one after it.

**Cost.** An origin looks up each tree of the other groups' bindings in its index.

Found by: a tester of the origins.
