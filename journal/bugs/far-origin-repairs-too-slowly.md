# An origin on a far, lossy path takes minutes to copy one tree

**Shows:** `lab check --apart 400 --regions 3 --loss 2` ended with "never said that it is whole" in five runs of five, on seeds 9201, 9204 and 9207.
No answer was wrong. Without the loss, 9207 passed. So did 9201's origins, but that run failed by [a fault of the checker](checker-hurried-far-launchers.md).

**Cause:** the origins' gauges show one to three trees of about 6 MB lacking throughout, while small ones come at once. In one run they arrived one after another, just
after the checker's 90 s. A tree is copied over one connection. `ss` showed that it had CUBIC, with a window of 8 segments and about 40 KB/s, and no time-out or retry.
A node asks for BBR before it connects or listens, but a route that names a congestion control overrides that, and the lab's route names CUBIC.
Until a tree has come it has fewer copies, and the origin rightly says that it is not whole.

**Fix.** A link between origins asks for BBR again once it is open. Other links were left as they are, so the registry is still tested under CUBIC.

**Test:** `a_far_origin_copies_a_tree_of_6_mib_in_time`.

**Cost:** a route must lock its congestion control to impose it on repair.

**On hosts that do not allow BBR,** one connection still carried about 40 KB/s. So a tree from a peer that is 100 ms or more away is now cut into up to eight
stripes, each with a connection of its own (`a_far_origin_without_bbr_copies_a_tree_of_6_mib_in_time`). The peer reads the tree's header once for each.
Piecing a tree together still uses one connection to each peer. The three seeds were not run again.

Found by: the promise check.
