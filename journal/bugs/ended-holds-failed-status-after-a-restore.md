# After a restore, a hold that had ended kept every origin degraded

**How it showed.** A name was retired, the registry was backed up, the hold ended, and the backup was restored. Every live name was served,
yet for a whole hold `status` said "Some files cannot be served", no origin was whole, and none could be rotated or expelled without `--force`.

**Cause.** The restored catalogue held the name again, so its deleted tree counted as lacking.

**Fix.** A tree stops counting if only retired names need it, no part of it is here, and in one pass of repair every other origin has said
that it has no copy. The origin logs that once, and goes on asking. The tree counts again once a peer describes it, or a live name needs it.
Ending such holds would instead delete a copy that comes back with an old disk.

At first, a peer that gave no header counted as having no copy. A tester found that one which has lost its index gives none while it searches its packs,
so the others looked whole, and the last copy could be expelled. Peers are now asked by a request of its own, which lists nothing during that search.

**Tests.** `a_hold_that_had_ended_leaves_the_origins_whole_and_free_to_change`, and
`only_a_held_tree_that_is_nowhere_stops_counting_and_only_while_that_is_so`. For the search,
`no_origin_is_whole_without_a_held_tree_that_a_peer_has_yet_to_find_on_its_disk`.

**Cost.** Held content that every origin has lost shows only in their logs, and when `retire --undo` refuses it. The verdict is kept in memory,
so an origin that starts while a peer is down counts such trees until that peer answers or is expelled. So does one with a peer of 0.3.0.

Found by: a tester of the operator's tools.
