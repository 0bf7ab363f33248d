# Publishing again mended nothing

**How it showed.** With every copy of a release damaged, the same `publish` said "already published", exited 0 and sent
nothing. A held release came back unread in the same way.

**Cause.** A rerun makes no delta, so it packs the small files into other trees. Those were dropped as unlisted, and the
trees that the names were bound to were never looked at.

**Fix.** `census.rs` has a majority of origins read back every tree that a live or held name keeps, a release's deltas
included. `mend.rs` makes a lost tree again from the files that its bindings list. If that needs a delta or a copied
file, the command makes the release once more as it did at first, from the base in the channel's log. What is still lost
is named, with exit 1. The question is an ordinary offer, so older origins answer it. A seal would name only the first
tree that is lacking, and needs signatures of the asking key.

**Test.** `tests/cluster/publishing/mending.rs`.

**Cost.** A rerun reads all of the release back on the origins. A tree that cannot be made again costs one `--timeout`,
in which origins may repair it, and a release costs two.

Found by: the audit of 0.3.0.
