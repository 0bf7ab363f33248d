# An edge that stayed behind held its downloads for ever

**How it showed.** While an edge's catalogue was behind, as on a full disk, a begun HTTP response got neither a byte nor an error.
A client with no time-out of its own never tried another edge. This was never released.

**Cause.** The fix for [retired names](edge-served-retired-names.md) holds responses while the catalogue is behind, and exempted
that wait from the time-out, both where a body reads and where its socket writes.

**Fix.** It counts like any other stall: after 60 s the connection is reset.

**Test.** `a_download_fails_if_the_catalogue_stays_behind_wherever_it_waits`.

**Cost.** A download that would have outlasted a lag of over a minute has to be resumed.

Found by: a review of the fix.
