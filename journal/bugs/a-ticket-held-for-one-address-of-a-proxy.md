# A ticket held for only one address of a proxy

**How it showed.** Behind a proxy that passes no tunnel and has several outgoing addresses, a valid ticket was refused. Behind one with a single address, anyone could repeat a buyer's request.

**Cause.** Ordinary requests have no session, so their challenge was made from the address.

**Fix.** An edge gives all ordinary requests one challenge, and takes each seal only from the first address that uses it, for 10 s. It draws a new challenge after 100,000 seals, and forgets seals only with the challenge that they could have been used under.
The seal now covers the proof, so it is of no use at another edge. A challenge that changes each minute was considered: it would leave a request open to the whole internet for that minute.
The first version took each seal once. A tester of the fix found that no paid download then passed a proxy that fetches twice, to scan and to deliver. An edge cannot tell that from a repeat by another of its users.

**Cost.** Up to 13 MB on an edge. A seal of 0.4.0 does not cover the proof, so it counts again at each edge, under one of its launcher's proofs.

**Tests.** `a_paid_download_passes_a_proxy_that_has_several_addresses`, `a_sealed_request_counts_for_one_address_at_one_edge`, `a_seal_is_remembered_for_as_long_as_its_challenge_counts`.

Found by: a tester of networks.
