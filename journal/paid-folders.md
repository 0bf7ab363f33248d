# Paid folders: the rule is in the account, and a ticket has a key

This builds on [tickets from any login service](tickets.md).

## Where the rule lives

| Option | An edge that lacks the rule |
|---|---|
| Each edge's `node.toml` | Serves paid content to all, and a cache never has it |
| A new signed record beside the tables | The same, if it runs 0.3.1 |
| **The publisher's account** | Has no lease, and serves nothing |

Accounts already reach every edge under the seats' signatures, and a cache can be sent a proof of one. An account without a rule keeps its encoding. A node of 0.3.1 cannot read one with a rule, so `publisher set` first looks for such nodes.

## A ticket on a link without encryption

A bearer token on the data port could be used by anyone in the same café. Encrypting the port would cost every byte, to protect a few hundred. So the token names a key, the edge sends a challenge, and the launcher signs it.
The login service makes that key and hands both over as one string, so a launcher needs no new call before its login.

Ordinary requests through a proxy have no session, so there the challenge is bound to the address. Others behind that proxy could then repeat a proof, so the key also signs each request's path.
Browsers can sign nothing, and use a bearer token over HTTPS.

## Caches

A cache that held players' tickets could use all their folders until they expired. One with a ticket of its own would need every studio's consent. Instead a launcher signs a loan to the cache's key, for one folder and five minutes.

## Publishers

A delta needs the release before it. A publisher's key therefore signs its own ticket, for the names that it may sign, and build machines need no login key.

## Cost

On loopback in the test profile, as medians of five: 10 kB took 30 ms whether free or paid, and 315 MB took 0.36 s free and 0.32 s paid. That hides the round trips of the proof, which have not been measured at a distance.
