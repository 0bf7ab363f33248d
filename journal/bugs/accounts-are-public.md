# Anyone can read a publisher's account

**How it shows.** An edge answers `Ask::Account` for anyone, with the quotas, the public ticket keys and the names of paid folders.

**Why it is open.** A cache must know which names are paid, and it has no credential. These were considered, and none was built:

| Option | Why not |
|---|---|
| Answer only addresses that the operator lists | Anyone may run a cache, and every cache of 0.4.0 would stop until it was listed |
| A second signed row, with hashed folders and no quotas | Caches of 0.4.0 still need the old ask, and a hash confirms a guess. It is the best next step |
| Let a cache learn from the edge's refusals | A refusal is not signed, so one dishonest edge could open a paid name at an honest cache |

**Test.** `a_stranger_cannot_read_an_account` is expected to fail.

Found by: a review.
