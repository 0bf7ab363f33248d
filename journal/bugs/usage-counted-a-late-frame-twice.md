# `usage` counted a late frame twice

**How it showed.** On an overloaded machine, `usage_leaves_out_the_frames_that_a_lossy_path_needs_again` once counted 1.2 copies of a download. Its log does not say which of two causes it met.

**Causes.**

- A player also repairs frames that are only late, and a repair passes requests that are in line. The edge counted the repair, since it had not sent those frames, and then the original too.
- A player whose edge is silent for half a second begins a new session, and asks again for all that follows its first gap. Stopping the edge for 0.7 s gave 1.06 and 1.09 copies.
  The edge cannot tell that from another player, and bytes by UDP count once they are sent.

**Fix.** A request that such a repair has passed is counted as a repair is: only for frames that have not been sent. The guide now names the second cause.
The test keeps its bound of 1.01 copies, and so can still fail on a host that holds the edge up for half a second.

**Also tried.** Having the test leave out what a second session had asked for, and what connections had carried. That had no upper bound, and could have hidden counted repairs.

**Test.** `a_frame_counts_once_in_the_usage_if_its_repair_is_served_before_its_original`.

`a_download_goes_on_by_tcp_when_its_path_begins_to_drop_them` failed in the same run. Its reader blocked the path after a quarter of 6 MB, but a client reads up to 4 MiB ahead at first,
so most bytes could have come by then. The middlebox now changes by its own count.

Found by: a run of the tests of paths beside those of the rig.
