# A dead handshake was awaited like a scanner

**How it showed.** A player was offline for 4 to 9 s, and came back with a new address. Its download then stood still for 2 to 8 s more, in 12 of 12 runs. 0.4.0 went on within about 2 s.

**Cause.** Ordinary HTTP requests had been given 10 s to open, since a virus scanner may hold the greeting. That covered their TCP handshake too, whose socket had the old address.
A link with such a request open is not replaced.

**Fix.** The handshake has 4 s, as on every other way. Only the greeting has the rest.

**Test.** `an_unanswered_handshake_is_not_awaited_as_long_as_a_scanner`.

Found by: a tester of the client's paths.
