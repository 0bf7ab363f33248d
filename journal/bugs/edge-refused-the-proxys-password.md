# An edge could make the client drop its proxy's password

**How it showed.** Behind a proxy that passes no tunnel and forwards `Proxy-Authenticate`, one edge's 407 failed
the gets that reached that edge first.

**Cause.** The client sends a refused password no more, lest the account be locked. It took any 407 with a challenge
as the proxy's own.

**Fix.** A challenge to an ordinary request withholds the password for that edge only. It counts as wrong once a
tunnel, or a request for a second edge, is challenged.

**Test.** `a_challenge_for_one_edge_does_not_keep_the_password_from_the_next`.

**Cost.** Behind such a proxy a wrong password is refused twice, not once.

Found by: the audit of 0.3.0.
