# A flooded core kept either a quarter or three quarters

**Showed:** the same row kept 17-26% in most runs, and 66-75% in the rest.

**Cause:** in the bad runs a profile showed the kernel answering the flood's SYNs, so the receive core took 0.8 million frames a second and not 2. The filter uses cookies only
once a trial has become a connection. A core that has just started resets children that it does not know yet, so its first trial proved nothing. The next was due in 4 s, by when
all children had their connections, and made no more.

**Fix:** a node tells its filter of each connection that it refuses. If a cookie opened that one, the next SYN is a trial again. The kernel's program is unchanged.

That left 42-76%, with the worker idle: when an ask or an acknowledgement is lost and nothing follows it, all of an edge's misses wait for a time-out. So while its packets are being lost, a child
now nudges a silent parent, under the congestion control that loss does not slow. Six runs then kept 64-83%. With the options of Linux 6.15 turned off, one run each kept 22% without nudges, 24% with nudges
under BBR, whose window closes, and 68% with both.

**Test:** `a_node_that_refused_its_first_caller_still_answers_a_flood_with_cookies`, and `a_silent_parent_is_nudged_long_before_a_time_out_but_only_while_packets_are_lost`. For a node's
own calls: `a_core_tries_a_cookie_again_as_soon_as_it_has_refused_the_caller_who_had_one` and `an_edge_whose_packets_are_lost_nudges_its_core_under_a_control_that_loss_does_not_slow`.

**Cost:** up to a small packet each millisecond on a lossy connection that waits.

**Open:** one run in six still missed (`lab rows flood/core`). A replica does not report its refusals, and a node whose only trial is lost by chance waits for its next caller.

Found by: the audit of 0.3.0.
