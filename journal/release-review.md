# Release review

Two reviews, each by a model that wrote none of the code. The first, of 0.1.0, looked for wrong answers,
lost data, breaches of P1-P4 and P6, panics on input, and memory that a peer can grow.

## What was read, and against what

| Code | Read against |
|---|---|
| `core`, `catalogue`, `follower`, `wire`, `relay`, `client`, `release`, `install`, and the receiving half of `pull` | The promises and `docs/reference/protocol.md`; quick_cache 1.0's source |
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

## The review of 0.2.0

It read the manual's warnings and limits as possible faults, and the origin's store, the follower and the
relay's fetcher as code. The first review's open findings about quotas, a thief's retires, rot in
`names.redb` and the start-up rule are closed: see [undoing](undoing.md), [rot](registry-rot.md) and
[the start-up rule](registry-start-up.md).

| Finding | Fix |
|---|---|
| A forgotten `--secret` published the next build of a secret game in the clear. It was refused only because no delta could be made, and the error advised `--no-delta`. With no edge in reach it was not refused at all | `publish` asks the registry whether the channel's release is secret |
| A revoked key kept the links that it had open to an origin, with up to 2.5 GiB of unfinished requests | They are closed 4 to 8 s later, which leaves time to tell an honest publisher why |
| Draining one replica while another had yet to regain its vote left a single voter, whose old disk then [forked the registry](registry-start-up.md#the-real-registry-in-simulation) | The draining one keeps its vote meanwhile |
| A fetch could [hang for ever](promise-checker.md#a-fetch-that-never-ended) at a parent that withheld it | Parents that had refused it are probed again |

| Still so, and stated in the manual | Why it stays |
|---|---|
| A secret game's first build, or one with no `--channel`, is public if `--secret` is forgotten | Nothing says that it was meant to be secret |
| A wiped replica whose seeds name only itself founds a second registry | It takes an overlay that began with one replica, which draws a warning, and a seeds file that was not copied when it grew |
| With every replica's disk lost and no backup restored, an empty registry is founded | It is outside the fault model, and looks exactly like a first start |
| `/metrics` has no password, and listens on a node's public address unless `admin_host` is set | It holds counters only, and a remote watcher needs it |
| Tickets travel in the clear | A stolen one gives priority and nothing else, and shares its owner's turn |
| A valid key can hold 2.5 GiB of unfinished requests on a node, and a manifest of tiny entries decodes to 30 times its size | Both need a valid key |

### The old faults, run again

The steps of each known way to lose or leak data were run against both versions' programs, each node in a
network namespace of its own. None shows in 0.2.0.

| Steps | 0.1.0 | The test, under `tests/cluster/` |
|---|---|---|
| One of five replicas forgets an acknowledgement | An acknowledged name was gone | `partitions.rs` |
| A bit flips in a name in `names.redb` | `key resign --all` left it out and exited 0 | The registry's `rot.rs` |
| Origins' disks are replaced as fast as health allows | All three said "whole" with no trees | `publishing/disks.rs` |
| Disks are replaced between receipts and the commit | `publish` exited 0, and `get` failed | `publishing/protocol.rs` |
| A retire, and its undo | It took a separate file, and had no undo | `undo/retire.rs` |
| Undoing a thief's work | No such commands | `undo/theft.rs` |
| A rotation on another machine | It signed nothing and exited 0 | `undo/keys.rs` |
| An origin's index rots while it runs | The process ended | `publishing/disks.rs` |
| A relay's wall clock jumps an hour while it is cut off | It served on | `partitions.rs` |
| Publishing a key, `.git`, an empty build, a channel's name, names that Windows cannot hold, or a folder that grows | Each was published | `releases/builds.rs` |
| Updating over an edited file, from an add-on's channel, or with a read-only folder | A lost file, a deleted game, a mixture | `releases/player.rs`, `releases/disks.rs` |
| `verify` of a retired release, or with a moved folder | It failed | `releases/player.rs` |

An index that is damaged while the origin is stopped did not end 0.1.0, on any of seven pages. No test
holds the time to start with many retired names, or the memory of `ls --all`.
