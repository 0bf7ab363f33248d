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

## Deltas

A bsdiff patch corrects bytes, and the new byte minus the correction is the old one. At first only a delta out of a paid folder was refused. But a ticket may name one release of a folder,
and a test with such a ticket read 16 chosen bytes of the release before from the delta.

| Option | Cost |
|---|---|
| The edge wants a ticket for the base too | A delta's name has only a hash of the base's. Edges would need a new index, and caches have no catalogue |
| The edge wants a ticket for the whole paid folder | With `--require-ticket /studio` and a ticket for each game, nobody gets a delta |
| **A patch from a paid release only copies**, as between [two secrets](deltas-and-secrets.md) | Programs lose bsdiff. For Panda3D that entry has 8.6 MB by zstd and about 5.6 by bsdiff. It was not measured again |

The same two releases can now give two different deltas. A publish that mends lost trees therefore tries the other way too, and keeps the one that has the bound digest.

**Still open:** a delta that was made while its base was free (`a_delta_shows_nothing_of_a_release_that_became_paid_later`). `publisher set` could purge those. That was not built, since it
would miss an account that is signed offline, and a publish that read the account before the change and commits after it. A whole fix needs the registry to know how each delta was made,
to withdraw the unsafe ones with the account's change, and to refuse late ones. That is a new statement and a new rule of the log.

## Cost

On loopback in the test profile, as medians of five: 10 kB took 30 ms whether free or paid, and 315 MB took 0.36 s free and 0.32 s paid. That hides the round trips of the proof, which have not been measured at a distance.
