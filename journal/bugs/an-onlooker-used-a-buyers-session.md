# An onlooker used a buyer's session

**How it showed.** Someone who saw a buyer's datagrams, and could send from its address, fetched any name that the ticket opens. Segments that are written into a buyer's TCP connection did the same.

**Cause.** The ticket's key proved the session once. All that later asks needed travelled in the clear.

**Fix.** The challenge and the ticket's key are both Ed25519 keys, so the two sides agree a secret by X25519 with no further message. Each ask for content carries a voucher under that secret, over its name and range.
A copied voucher gets only bytes that the onlooker has seen already. The launcher announces this by marking its ask for the challenge, which 0.4.0 ignores.

An onlooker can forge answers too, and so have the launcher sign the challenge of the onlooker's own session. An edge's challenges for sessions without vouchers therefore begin with eight fixed bytes, which a new launcher refuses to sign.

| Considered | Why not |
|---|---|
| A signature for each name | A round trip and 50 µs for each file, and a small patch would open a whole pack |
| A code over each datagram, or over the stream | Two mechanisms, and each needs a moment at which both sides switch. A voucher has no state |
| A new kind of ask, and the old one after a refusal | A forged refusal downgrades the pair |
| The fixed bytes at a cache too | A loan is made to the challenge, which must be a true key. Whoever can forge a cache's answers can pose as a cache anyway |

**Cost.** 16 bytes and one short hash for each ask of a launcher that has a ticket for paid folders, and one X25519 on each side for a session. A session stays open to an onlooker if either end runs 0.4.0.
While any edge runs 0.4.0, an onlooker can also pass that edge's challenge on.

**Tests.** `someone_who_sees_a_buyers_datagrams_gets_no_other_paid_name`, `someone_who_writes_into_a_buyers_connection_gets_no_other_paid_bytes`,
`a_session_without_vouchers_is_served_but_no_launcher_that_can_vouch_would_prove_it`.

Found by: a review.
