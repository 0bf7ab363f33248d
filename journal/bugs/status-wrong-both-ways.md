# `status` was wrong both ways

**Showed:** with closed metrics it said that a healthy registry had no leader. It said "Players are being served" when every
origin had lost a file, or all were expelled.

**Cause:** only metrics counted as signs of a leader. No figure told a tree that is being copied from one that nobody has.
"All origins are down" was false of none.

**Fix:** a healthy node with closed metrics counts as such a sign. An origin counts the trees that a pass of repair could get
from no peer, in `origin_trees_unobtainable`, and is then degraded, which shows with closed metrics too. `--check` fails if a
role has no node, or a group with live names no origin. Only the registry knows the latter, so that takes the root key.

**Tests:** `status_says_when_a_group_in_use_has_no_origin_left`,
`closed_metrics_do_not_mean_that_there_is_no_leader`, `status_says_when_no_origin_has_a_file`,
`an_overlay_with_no_origin_or_no_core_left_does_not_serve_everything`.

**Cost:** an origin that lacks trees while its peers are down says `degraded`. Held trees count as well as live ones.

Found by: the audit of 0.3.0.
