# A relay whose disk fails it

## The problem

An edge with a full disk could not store the catalogue, so it served retired names for ever and said `ok`.
With a read-only cache it kept a revoked key's bytes. `retire --now` left a secret build in every disk cache.

## Choices

**Behind, or stuck.** Stopping an edge whose catalogue is 8 s behind is the simple rule. But one publish of
a million names would then stop every edge at once. So only a catalogue that is behind *and does not grow*
stops it, and one that grows is reported. Cores and origins go on, because edges decide which names players
get, and all origins tend to fill up together.

**A purge has no time-out.** It used to give up after a second so that a hung disk would not cost the lease.
That broke the promise to purge before serving.

**Erasing a name.** Rewriting a file without the name copies up to 1 GiB, and deleting it loses its
neighbours. A hole costs one call. Records had no names, so a relay that was down could not have found them;
the format changed, and older caches are dropped. Bytes that a live name shares stay, or retiring last week's
release would make every edge fetch this week's again.

**Space.** The cache reads the file system's free space once a second and shrinks to leave a reserve. Asking
after each deletion would empty the whole cache on a file system that frees space late.
