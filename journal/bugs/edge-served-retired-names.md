# An edge that was away, or was behind, served retired names

**How it showed.** An edge that was frozen or down during a retire served the name when it came back, for up to 28 s if its
cores had compacted meanwhile. On a 3 Mbit/s path it did so for 37 s behind a large publish. It said `ok` throughout.

**Cause.** A lease takes one round, and said nothing of the catalogue. Names were answered from a catalogue of any age,
unless it had not grown at all for 8 s.

**Fix.** An edge gives a binding only if it knows every retire that is 8 s old (`Followed::is_barred`). Otherwise an HTTP
request waits for the catalogue as it does for a new name, a player is told "busy", and `/healthz` says 503. Responses under way
are held, [for up to 60 s](lagging-edge-held-downloads-for-ever.md), and go on afterwards. Letting them run would have broken the promise for anyone who keeps a download open.
Cores and origins are never barred.

**Tests.** `an_edge_that_slept_through_a_retire_and_a_compaction_neither_serves_nor_keeps_the_name`,
`a_download_waits_while_the_catalogue_is_behind_and_then_goes_on`, and `tests/programs/lag.rs`, which also has publishers go flat out.

**Cost.** An edge that is behind serves only while it [hears of withdrawals](lagging-edge-served-nothing.md) ahead of their entries.

Found by: the audit of 0.3.0.
