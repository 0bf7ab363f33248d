# Signs of life kept a download on a bad path

**How it showed.** Downloads failed where bursts of datagrams were lost, and crawled or failed where UDP was held to 128 kbit/s. TCP worked on both paths, and the error blamed the registry.

**Cause.** A session was left only when nothing came at all. A trial of TCP needed heavy loss or a minute's wait, and then waited for the segments under way.

**Fix.** One rule, in `link/trickle.rs`. If a link has waited 1.5 s and ten round trips for the same ask, the edge has given no reason, and all datagrams have brought under 320 kbit/s, it tries a connection at once.
It keeps that if it is half as fast again. The errors now name the network too.

**Cost.** A line that is itself that slow gets one such trial, which loses its unfinished segments.
The first version repeated the trial there, which slowed such lines by half. It also kept a connection for good after a passing trickle. Datagrams are now tried again after 4 to 8 s, and then ever more rarely.

**Tests.** `a_path_that_drops_bursts_of_datagrams_is_left_for_tcp`, `datagrams_that_are_held_to_a_trickle_soon_make_way_for_a_connection`. Every other simulated line now checks that it raises no alarm.

Found by: a tester of networks, and public reports.
