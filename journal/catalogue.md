# The catalogue: every relay knows every name

*Partly overtaken: relays no longer keep every entry. See [compaction](compaction.md).*

## The problem

A million requests a second for names that do not exist must make no pending entry and no request
upstream, yet an honest edge must never deny a name that was acknowledged before the request began.
There are up to 10 million names, and 600 relays share one machine in our tests.

## The options

**A negative cache.** Useless against names that never repeat, and it is how other systems come to
hide a fresh publish. Not built.

**A Bloom filter from the registry.** About 2 bytes a name, but it must be sent again as it fills,
and everyone has the same false positives, which an attacker can then search for offline.

**A Merkle log that relays follow** (chosen). A relay checks each page against the head in its
bulletin, so a parent can delay the catalogue but not alter it. The same log proves a binding to a
player, and it carries the roots' signatures, which takes them out of the segments.

For the log's index, the first design had a filter in memory in front of a B-tree on disk. We keep
secretly keyed 40-bit fingerprints with each entry's position in memory instead, at about 15 bytes a
name. That is five times the filter, but there is no second store to keep consistent with the log,
an append is three sequential writes, and a real name costs one read. With 10 million names a false
one matches a fingerprint about once in 100,000 tries, so the whole flood causes some ten reads a
second. Memory and restart times at that size are in
[the registry's figures](../docs/performance/scale.md).

## When "not found" is final

The first design had the relay answer "ask again" with a round number for the asker to echo, and
start a round. That lets false names start rounds, and doubles the packets for each.

We noticed that a player has a bulletin anyway, drawn for its own nonce. It names that bulletin's
catalogue size in its request, and a relay that has applied that many entries can answer at once and
finally. A false name costs one probe and starts nothing. Only plain HTTP clients, which have no
bulletin, wait for a round, and all who arrive together share it.

A refusal is not signed, because a log cannot prove absence. A sorted tree could, at the price of
rehashing a path for every insert on every relay. We left that out: a dishonest edge can equally
just stay silent, so the client asks a second edge before it believes a denial.

## A huge file's binding

A binding has a signed root for each 16 MiB, so a 70 GiB file's is 460 KB, in 28 pages. A player asked for them one after
another: 28 round trips before its first byte. It now reads the length from the first page and asks for the rest at once,
which takes two, plus TCP's slow start. The bytes remain. Proving a slice of an entry through BLAKE3's own tree would need no new
stored format, but a new ask and a binding that is filled lazily in every check of a run, to save 0.0006% of the file.
