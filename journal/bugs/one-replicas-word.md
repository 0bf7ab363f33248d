# Commands signed and planned from one replica's word

Found by a review. The false tables, logs and acknowledgements were known issues.

**How it showed.** A stolen replica could put its ticket key in the tables that `publisher set` read, and the root key then signed it. It could likewise steer
`key undo`, `retire --older-than` and the list of former witnesses, call a revocation acknowledged that it had dropped, and fill another replica's archive with false entries.

**Cause.** Only changes and look-ups were confirmed, each by a question of its own. Every other answer was believed.

**Fix.**

- The client asks each query that a command plans from as a *reading*. The leader names the state that it read, and each seat answers from the same state and signs with the
  client's nonce. Rows of the index never change, so that works in a busy registry. `Query::backing` lists every query, so a new one must choose. Only `reading.rs` can make a `Confirmed` answer.
- The client insists on that once the seating says that every node is upgraded. Going by the link's level would let a thief pass for an old replica.
- The replica of a recovery is believed about nodes only, and no longer about accounts and keys.
- Without the registry, `key revoke` needs two witnesses to say that it is acknowledged.
- Entries for the archive need a second replica's hash.

**Tests.** `readings.rs` of the registry.

**Cost.** Each seat does the leader's reading again, and signs. There is no further round trip, since the leader confirms its lead meanwhile. `key list` and the like exit 5 without most seats.

**Left.** The "unknown" of a look-up of over 32 KiB, the rows that a publish gets with its outlook, and the figures of quotas are still one replica's word. Confirming them would cost every small
publish the seats' work. The replica of a recovery is believed about nodes for its whole era.
