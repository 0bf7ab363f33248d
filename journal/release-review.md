# Release review

A review by a reader who wrote none of the code. The reader is a model. It looked for wrong answers,
lost data, breaches of P1-P4 and P6, panics on input, and memory that a peer can grow.

## What was read, and against what

| Code | Read against |
|---|---|
| `core`, `catalogue`, `follower`, `wire`, `relay`, `client`, `release`, `install`, and the receiving half of `pull` | The promises and `docs/protocol.md`; quick_cache 1.0's source |
| `udp-face`, `http-face`, `control` | The promises; rustls 0.23's raw-key check, client authentication and ALPN; tokio-rustls 0.26's write path |
| `registry`, `registry-client` | openraft 0.10.2's docs and source on relaxed reads, log reversion and purging; redb 5.0's docs on integrity checks |
| `origin`, `upload`, and the commit path of `publisher` | P2, and the same redb docs |
| The `unsafe` blocks in `ffi`, `udp-face` and `http-face`, and the product's socket options | Their stated contracts; the kernel's `SO_MEMINFO` code; socket(7) on reuseport steering. The other options were judged from the reader's knowledge alone. |

Lab code, the command line and congestion control were not read. Nothing was fuzzed for this review.

## Fixed

| Finding | Shown by | Fix |
|---|---|---|
| A stalled HTTP reader kept the segments that it had asked for ahead, after the cache had evicted them: up to 16 MiB a connection, and 128 GiB for a full table | `stalled_connections_share_one_bound_and_lock_nobody_out` | Connections share 512 MiB |
| `key resign` brought back a name that was retired between its listing and its commit | `a_name_that_is_retired_while_it_is_signed_again_stays_retired` | Signing again is a change of its own, which passes over names that are not live |
| `ridgeline_close` from `atexit` or a C++ static destructor aborted the process, because thread-locals are gone by then | The example launcher, which now closes at exit | The last error is dropped in that case |
| On the HTTPS fallback, a write to a closed link could kill a C launcher with SIGPIPE. rustls writes with `writev`, which has no `MSG_NOSIGNAL` | A ten-line program on the standard library alone. No test in the repository covers it | That link writes with `send` |
| A dishonest core could pad a true round reply with millions of repeated rows. The edge hashed each under the lock that players' nonces need, and kept that core as its parent | Reading; a test now covers the refusal | More changes than a table has rows are refused |
| A revoked key could add Raft entries without limit, by revoking itself again | Reading; a test now covers it | A repeat is answered without the log |
| A revoked key could still open 512 links and hold a 5 MiB request on each | Reading; a test covers the registry's side | Its frames may have 4 KiB |
| An origin's salvage took any failed read for junk, so a shortage of descriptors could punch out a good tree | Reading. No test covers it | Only damage counts as junk |

Sharing the read-ahead has a price. Bots that take all of it hold every cold HTTP download to eight
segments a round trip to the core. Hits and the datagram face are not affected. That case has not
been timed.

## Open

Each of the first seven is stated in the docs.

| Finding | Why it stays |
|---|---|
| A valid key can hold 2.5 GiB of unfinished requests on a registry replica or an origin. On an origin, links from before a revocation keep that allowance | Cutting an upload short would turn an honest publisher's "key revoked" into "unavailable" |
| Aborts and retires count against no quota, so a valid key can grow the catalogue until it is revoked | It needs a new field in the account |
| A thief can retire names before the revocation, and origins then delete their trees | Retiring with the publisher's key is intended. A longer grace would trade space for safety |
| Rot in `names.redb` goes unseen. It cannot rebind a name: the catalogue decides whether a name is known, and an entry that the index points to is checked. It can hide a name from listings, or lose an abort, and that replica would then accept a commit that the others refuse | redb checks only by reading the whole file at each start |
| The two gaps in [the start-up rule](registry-start-up.md) | No small change closes either |
| A manifest of tiny entries decodes to about 30 times its size | It needs a valid key, whose holder can ship any program anyway |

## Assumptions that held

- Removing or clearing a quick_cache entry cancels a load that is under way, so an overtaken binding
  is never cached.
- openraft purges the log only once the snapshot is in place. Relaxed reads are enabled on every
  replica, and a write is acknowledged only after its ledger is published, as they require.
- An origin syncs a pack before the index lists a tree, frees in the opposite order, and never trusts
  a pack again after a failed sync.
- Each end of a control link ties the operator's credential to the key that signed the handshake.
  Resumption is off.
- No path or link in a decoded manifest leaves its folder, and an install follows no link.

## Two wrong answers over HTTP, fixed afterwards

A fresh name that a channel also reached gave the channel's file until the edge had heard of the
name. Every request through a channel now waits for a round, which also removed the rule about how
old a round may be. It costs up to 100 ms a request. And an edge that emptied a damaged catalogue
between a request's round and its look-up could say 404; it now says 503 until it has caught up.
