# A frozen origin group stopped downloads from a healthy one

**How it showed.** With the three origins of one group paused, files in the publisher's other group got 503.

**Cause.** A core guesses a file's group, and ranked that guess above an origin's stalls. So an ask that had lost a race went back to the frozen group.
With three groups, a probe that the wrong group refused was also sent there again and again.

**Fix.** Faults count before the guess. Origins that left a probe of the same race unanswered are passed over with the one that stalled,
and a refused probe tells against its group.

**Test.** `a_core_finds_a_files_group_before_its_edge_gives_up_whichever_other_is_frozen`, `downloads_from_one_group_go_on_while_another_is_frozen`.

**Cost.** While every origin of a file's own group is passed over, each fetch first collects the other groups' refusals.

Found by: a tester of groups.
