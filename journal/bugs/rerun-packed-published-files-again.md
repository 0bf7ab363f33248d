# A rerun packed published files into new trees

**How it showed.** Replays stayed on origins after their holds had ended, if a later `publish --each` had added others. Each rerun
also lengthened the signing record.

**Cause.** Small files were packed before their names were looked up. A tree with one new file was sent whole, with leaves that no
name was ever bound to.

**Fix.** New files that share a tree with one that keeps other trees are packed again by themselves. The record gets only what it
lacks.

**Test.** `a_rerun_packs_no_published_file_into_a_new_tree`,
`a_rerun_that_publishes_nothing_does_not_lengthen_the_signing_record`.

**Cost.** Those new files are hashed twice, and a rerun reads the record once.

Found by: testers of origins and of load.
