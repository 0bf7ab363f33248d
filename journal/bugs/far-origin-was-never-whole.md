# A far origin was never whole while publishing went on

**How it showed.** One origin of three was 267 ms from the others and from the publishers. At several publishes a second it always lacked
the latest 2 to 30 trees, so `under_replicated_trees` was 0 in none of 305 samples. A script that waited for it, and `overlay apply`,
waited until publishing paused, and the alert on that gauge would have paged.

**Cause.** Whole meant that nothing was lacking at one instant. But what matters is that the origin has all that was acknowledged before
the wait began: later names have a majority of their own.

**Fix.** For each lacking tree the origin keeps how many entries are known not to need it. The least of these is the new gauge
`origin_whole_entries`. Rot sets it to 0 until it is mended, as does a start until the disk has been compared. The checks before a change
of members compare it with the catalogue's length when they began, and the alert with its length two minutes earlier. The older
gauges are as they were.

**Tried.** The manual first had scripts take that length from the registry's gauge. The checker did so, from any replica, and called an empty origin whole:
all replicas had just been restarted, and showed 0. Both now take it from the origin's own bulletin, as the commands do.

**Tests.** `an_origin_that_always_lacks_the_last_trees_shows_when_it_has_the_earlier_ones`, and
`entries_are_whole_only_below_every_lacking_tree_and_rot_voids_them_all`.

**Cost.** 16 more bytes of memory for each lacking tree.

Found by: the outside check of the promises.
