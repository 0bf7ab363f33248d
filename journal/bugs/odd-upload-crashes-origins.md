# An odd upload ends every origin of a group

## How it showed

Any publisher's key, even one for a single folder, could end all origins of its group with two small uploads. The first
tree claimed a fingerprint for one of its chunks. The second claimed the same for a whole run, and sent no bytes.

A look at every assertion that an upload reaches found a second way: a tree of 1 MiB that sends every other byte, and
borrows the rest.

## Cause

Pieces were matched by fingerprint and length, and publishers choose fingerprints. A run that matched a chunk took the
chunks of that chunk's whole run, which do not add up to it, and `Sketch::set_chunks` asserts that they do.

The borrowed stretches were bounded where they are found, but not after the sender's ranges had cut them up. The header then
outgrew what a record may have, and the store expected to read back what it had just encoded.

## Fix

A run matches only a run, and a chunk only a chunk. A tree that would borrow more than `EXTENTS_MAX` stretches is refused as
lacking, so its publisher sends it whole. A header that does not read back is an error, not a panic.

## Tests

`store/tests/odd_uploads.rs` in `origin` has both uploads, and a property test whose trees claim fingerprints from a set of
two. All three panicked before.

## Cost

None. An honest run's fingerprint is a hash of hashes, so it never equalled a chunk's.

Found by: the audit of 0.3.0.
