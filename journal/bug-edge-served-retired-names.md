# An edge that was away, or was behind, served retired names

**How it showed.** An edge that was frozen or down during a retire served the name when it came back, for up to 28 s if its
cores had compacted meanwhile. On a 3 Mbit/s path it did so for 37 s behind a large publish. It said `ok` throughout.

**Cause.** A lease takes one round, and said nothing of the catalogue. Names were answered from a catalogue of any age,
unless it had not grown at all for 8 s.

**Fix.** An edge gives a binding only if its catalogue was complete under 8 s ago (`Followed::is_barred`). Otherwise an HTTP
request waits for the catalogue as it does for a new name, a player is told "busy", and `/healthz` says 503. Responses under way
are held, not cut, and go on afterwards. Letting them run would have broken the promise for anyone who keeps a download open.
Cores and origins are never barred.

**Tests.** `an_edge_that_slept_through_a_retire_and_a_compaction_neither_serves_nor_keeps_the_name`,
`a_download_waits_while_the_catalogue_is_behind_and_then_goes_on`, and `tests/programs/lag.rs`, which also has publishers go flat out.

**Cost.** An edge that needs over 8 s for a publish's entries serves nothing until it has them. For 18,600 files at 400 ms and 2%
loss that is no time with BBR, which control links ask for, and about 100 s where only CUBIC is to be had. On that path with BBR, a publisher that went flat
out (16 such releases in a minute) had the edge refuse a cached file for 74 s of 83. On loopback four such publishers cost no request.
`an_edge_that_is_behind_a_large_publish_still_serves_its_live_names` shows this known issue. Sending retires ahead of the pages would avoid it, but an edge could believe that none is withheld only from a new signed field of the bulletin, which
released launchers decode.

Found by: the audit of 0.3.0.
