# A read that was cancelled every frame never renewed its lease

**How it showed.** After a pause of 9 s, a Rust program called `Reader::next` with a time-out of 16 ms, at edges 40 ms away. It got neither bytes nor an error.

**Cause.** Dropping the future drops the request for a bulletin, as with any future that needs longer than it is given.

**Fix.** The method's text now says to keep polling one future. Keeping the request in the reader was not built: a future that resumes
after any pause could release bytes under a lease that it checked before that pause. The C library never drops a call that goes on.

**Test and cost.** None, since the behaviour is unchanged.

Found by: a tester of the clients.
