# Behind a proxy, a frozen edge never looked silent

**How it showed.** With ordinary requests and one of two edges stopped, an absent name took 20 s and ended as unavailable. Through a
tunnel it was "not found" in 3 s.

**Cause.** An edge sends nothing while it holds an ordinary request, so the client made up the signs of life, for ever.

**Fix.** After a quiet second the client asks the edge for a greeting. It makes up signs of life only for 3 s after the edge's last
real frame. Stopping them at once would have taken a cold edge for a dead one.

**Test.** `a_frozen_edge_behind_a_proxy_does_not_hold_up_a_denial`.

**Cost.** One more request a second, and perhaps a connection, while an edge holds all of a link's requests.

Found by: a tester of the clients.
