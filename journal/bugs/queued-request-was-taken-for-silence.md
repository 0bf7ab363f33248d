# A request that waited for its first turn was taken for silence

**How it showed.** An edge with a twentieth of a processor reset 4,459 of 8,000 honest players after 10 s, with no status.

**Cause.** No HTTP is read before a connection's first turn, and one that had been sent nothing for 10 s was closed as silent. The wait also
counted as waste, so twenty such players put their address in debt.

**Fix.** One whose request waits for that turn is neither charged nor closed. At first a debtor's still was, and the test failed under load,
since what is read ahead of a few players can put their address in debt. It then gets its file, or 503.

**Tests.** `a_request_that_waits_long_for_its_first_turn_is_not_taken_for_silence`. A tester found that a hand-over closed such a request as
idle: `draining_answers_the_requests_that_wait_for_their_first_turn`.

**Cost.** Two system calls a second for each such connection. A bot that sends a few bytes falls into debt only after its first turn.

Found by: running the crowd of slow players against a starved edge.
