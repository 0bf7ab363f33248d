# An origin on a far, lossy path takes minutes to copy one tree

**Shows:** `lab check --apart 400 --regions 3 --loss 2` ended with "never said that it is whole" in five runs of five, on seeds 9201, 9204 and 9207.
No answer was wrong. Without the loss, 9207 passed. So did 9201's origins, but that run failed in another way: one launcher, which is 400 ms from its edge, never got
"not found" for four absent releases within its time-out of 3 s. The other took 5 to 7 s for the same command. Probably a denial's round trips outlast that time-out, which is not proved.

**Cause:** the origins' gauges show one to three trees of about 6 MB lacking throughout, while small ones come at once. In one run they arrived one after another, just
after the checker's 90 s. A tree is copied over one connection, and by calculation CUBIC carries about 30 KB/s on that path, so 200 s for such a tree. That was not traced.
Until then the tree has fewer copies, and the origin rightly says that it is not whole.

**Still open, and no fix was tried.** A copy could use several connections, or a congestion control that does not yield to such loss.

**Test:** `a_far_origin_copies_a_tree_of_6_mib_in_time` is expected to fail.

Found by: the promise check.
