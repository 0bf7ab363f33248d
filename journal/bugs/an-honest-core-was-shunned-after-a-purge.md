# An honest core was shunned after a name was purged and published again

Overtaken by [level 2 of the data port](../data-port-level-2.md), where the ask states its binding.

**How it showed.** The same content is then in other trees, under the same key. A core that had yet to hear sent the old tree's proof, or an
edge that had yet to hear got the new one. The edge closed the link, moved all its other fetches, and shunned the core. `RidgelineParentShunned` then paged the operator
about a forgery.

**Cause.** Only a proof under another key was known to be something that an honest parent sends. One of another tree was a forgery, and
one of a shorter file, as after a restore, was malformed before its root was looked at.

**Fix.** Key and root are compared first. A proof of other trees is a dispute, and so is a bad path in a run across several trees,
since a proof names only its first root. Under one key a name gets other trees only after a withdrawal. So the fetch waits for a round,
and the parent is shunned if the binding still stands and the relay has seen no withdrawal of the name in five minutes. A process that is younger than
that also spares a name whose binding follows a `Revive` entry. Otherwise
the proof is a refusal that makes the relay look the name up again.

**Failed try.** At first every such proof was a refusal. A parent that invented roots was then never shunned or reported, and with no
other parent a request failed after 8 s instead of at once. Its test had been loosened to let that pass, and is as it was again.

**Tests.** `parents_that_have_the_name_in_other_trees_are_not_shunned`, `a_run_across_two_trees_of_which_the_second_differs_is_only_disputed`
and `no_parent_is_shunned_for_being_ahead_or_behind_when_a_name_gets_other_trees`, and
`other_trees_of_a_name_that_just_came_back_are_no_forgery_even_after_a_restart`. For the forger,
`a_dishonest_parent_gets_nothing_through_and_the_other_takes_over`.

**Cost.** A forger's first fetches wait for a round, at most 1.5 s and three round trips. A relay keeps 512 KiB of times, which names
share, so for five minutes after a very large retire, or a start that reads many old ones, a forger may count as one that refuses.

**Still open.** An honest parent is still shunned if it is over five minutes behind, if the relay has restarted since it heard of the withdrawal and has no `Revive` entry for it (a registry at level 0 writes none), or if the
name went to another key and back to the first in other trees while the parent was behind
(`former_trees_are_no_forgery_when_a_name_has_just_come_back_to_its_first_key`, expected to fail). The first two have no test, and no fix was tried for any.

Found by: reading the relay's code, and a tester for the failed try.
