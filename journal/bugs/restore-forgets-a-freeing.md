# A restore forgets that a name was freed

**Shows:** if the backup has the thief's binding, the redo deletes the name and does not free it, so the owner's publish is refused. If it lacks the name, an edge that starts empty lets
`curl -C -` join the thief's bytes and the owner's.

**Cause:** origins tell the redo of no freeings. One looks like a deletion, or like nothing.

**Done:** the runbook and the redo's message say to run `retire --now --free` again. The second case is open, since a fix needs a new field in what origins keep and send.

**Test,** expected to fail: `a_new_edge_resumes_no_name_whose_freeing_a_restore_has_lost`.

Found by: two testers, of restores and of downloads.
