# Anyone could read a publisher's account

**How it showed.** An edge answered `Ask::Account` for anyone, with the quotas, the groups and the names of paid and spread folders.

**Cause.** A cache must know which names are paid, and it has no credential. The table's root proved only whole rows.

**Fix.** The operator signs a salt into the account. Such a row's leaf is that of its public part: the name, the ticket keys, hashes of the paid folders, and a hash of the whole account.
So the root still binds all of it for nodes, and an edge can prove the part alone. Commands add the salt once the seating says that every node is upgraded.
A tester of the fix found that `registry redo` dropped the salt (`an_account_that_was_hidden_stays_so`).

| Considered | Why not |
|---|---|
| Answer only addresses that the operator lists | Anyone may run a cache |
| A second signed row | A fifth table in every bulletin |
| Let a cache learn from the edge's refusals | A refusal is not signed, so one dishonest edge could open a paid name at an honest cache |

**Cost.** A new encoding of accounts. An upgraded overlay must sign each account again, and caches of 0.4.0 then pass its launchers on to edges.
A hash confirms a guess at a folder's name. No design avoids that while anyone may run a cache, since that is the very question which a cache asks.
With over about 1,500 hashes, caches take all of the publisher's names for paid.

**Tests.** `a_stranger_cannot_read_an_account`, and those in `public_account.rs`.

Found by: a review.
