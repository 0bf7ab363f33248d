# `update` always failed behind a proxy that closes each connection

**How it showed.** Behind tinyproxy with no tunnel, an update of 300 small files exited 5 in five runs of five, with no fault.

**Cause.** That proxy closes after each response, and does not say so. The next ask took the connection before its end had been
read. That request's error ended the whole link, and the edge was blamed. Any proxy's idle time-out can do the same.

**Fix.** A request whose reused connection fails before the response is repeated on a new one.

**Test.** `a_proxy_may_close_an_idle_connection_just_as_it_is_used_again`.

**Cost.** None.

Found by: a tester of the clients.
