# A ticket held for only one address of a proxy

**How it showed.** Behind a proxy that passes no tunnel and has several outgoing addresses, a valid ticket was refused. Behind one with a single address, anyone could repeat a buyer's request.

**Cause.** Ordinary requests have no session, so their challenge was made from the address.

**Fix.** An edge gives all ordinary requests one challenge, and takes each seal once. It draws a new challenge after 100,000 seals, and forgets seals only with the challenge that they could have been used under.
The seal now covers the proof, so it is of no use at another edge. A challenge that changes each minute was considered: it would leave a request open to the whole internet for that minute.

**Cost.** Up to 5 MB on an edge. A request that a proxy sends twice is refused, and the launcher proves its ticket and asks again. A seal of 0.4.0 does not cover the proof, so it counts once under each of its launcher's proofs.

**Tests.** `a_paid_download_passes_a_proxy_that_has_several_addresses`, `a_sealed_request_counts_once_and_at_one_edge`, `a_seal_is_remembered_for_as_long_as_its_challenge_counts`.

Found by: a tester of networks.
