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

## A base that becomes paid later

A delta from a free base may correct bytes, and the registry cannot tell whether it does.

| Option | Result |
|---|---|
| `publisher set` purges those deltas | Misses an account that is signed offline, and a publish that read the account before the change and commits after it |
| Each publish states how its deltas were made, and the log withdraws the unsafe ones | A new statement and a new rule of the log |
| **The leader refuses the account while such a delta is live or held** | Chosen. Nothing new is stored, and the wire gains one refusal, which lists the deltas. `--delete-deltas` purges them and asks again |

The leader goes through the names of each new paid folder, and looks each up in the index of deltas by base that purges use. If the catalogue has grown meanwhile, it does so again
while the publisher's other changes wait. In one run in the test profile, a refusal for 200,000 names took 0.7 s. `registry redo` deletes such deltas unasked, since a backup from before the sale has them.

A late commit is caught as one that a retire overtakes is. The publisher reads its account again after it has its receipts, and the leader refuses receipts from before it first saw that account.
That costs a commit with a delta one more round trip, and the first after an election or a change of a seller's account new receipts.

A deleted delta may have shared a tree with other small files. If every origin loses that tree, no publish can make it again, as after a purge of the base.

## Cost

On loopback in the test profile, as medians of five: 10 kB took 30 ms whether free or paid, and 315 MB took 0.36 s free and 0.32 s paid. That hides the round trips of the proof, which have not been measured at a distance.
