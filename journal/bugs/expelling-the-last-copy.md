# `overlay expel` removed the last copy

**Showed:** one origin missed a publish, and the other two were expelled with exit 0. The name was lost.

**Cause:** single changes of members looked at no node.

**Fix:** `Departure::hazard` judges the overlay that a change leaves, by the registry's table and a look at the nodes that stay.
An origin goes only if another is whole, under a lease that was drawn after the command began: one that is cut off calls itself
whole for 8 s. A dead origin is judged too, since it may have the only copy. Commands take turns by `members.lock`, since two at once
would each count on the other's node. `--force` is for stolen nodes.

With the root key offline the first version only warned, even of a group's last origin. Nothing can be seen from there, so expelling
any origin now takes `--force`, as does a change that would harm even a healthy overlay.

**Tests:** `two_expulsions_at_once_do_not_count_on_each_others_copy`,
`the_last_copy_is_expelled_only_by_force`, `a_majority_a_whole_copy_and_a_serving_relay_remain`, and the two about
the offline key in `operating/folders.rs`.

**Cost:** about 2 s a change, and up to 10 s for a refusal. Expelling an origin needs its peers' metrics, or `--force`.

Found by: the audit of 0.3.0.
