# Preloads are kept by content, and believed in nothing

## The problem

Version 0.2.0 found a preload, and each record in it, by name. A name is freed after a theft, so the
studio's `/studio/2` found the thief's bytes. The manifest failed its digest, was read again from the same
preload, and was not checked again: `update` installed the thief's program and exited 0. The same key made
a preload useless to any other release, so nine changed bytes cost the whole download again.

## Trust

Checking the second read would have fixed that one case. Instead only `bound.rs` can make the manifest
of a release, from bytes that have the digest of its present binding, and a commit needs the token that
checking the staged files gives. Whatever fails a check is fetched past the preload. The old fallbacks
read the preload again, so a stale one could fail every update for good.

## Surviving a late patch

| Option | Cost of nine changed bytes in a 150 MB pack |
|---|---|
| By name, as 0.2.0 | 150.5 MB, measured |
| By each published file's digest alone | Not built. The pack is one plain file with a new digest, so 150 MB again; a compressed or secret one would cost a block of 5 to 16 MiB |
| Unpack the preload into a store of chunks | Not built. It cannot be done without the secret, and doubles the room |
| By digest, and earlier preloads lend chunks (chosen) | 1.8 kB public, 1.9 kB secret, measured |

An earlier preload's runs and patches enter the plan as the first links of a chain of deltas. A run is
a patch with no source, so the chain's own rule keeps what the late patch's delta needs of them.
Without the secret nothing can be unpacked, so a second preload takes the delta from the first, provided
that the first is complete and their headers show one secret.

The first version applied those links one at a time, as deltas must be. A game of 18,600 files has 6,200
of them, and took 7.0 s on a busy machine. Runs now go together: 1.6 to 4.5 s, against 1.4 to 1.8 s for a
download over loopback.

A preload of 0.2.0 does not say what release it is for, so it serves only its own name and lends nothing.

## Telling a secret release from the registry

`--public` needs to know whether a publisher has a secret release. The manifest's header says so, but
only an edge serves it, and not once its key is revoked. Version 0.2.0 went by "no plain file under its
name", which any file defeats. A secret release now has an empty mark. One from before is told by having
no file that was bound before its manifest. Listing a publisher's 193,000 names takes 2.9 s on loopback;
an index of releases in the registry would avoid that.
