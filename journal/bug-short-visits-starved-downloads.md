# Short visits starved the downloads of a full edge

**How it showed.** With 64 places, 80 players in four networks each took 30 s for a file, and began again after a failure. Beside
8 visitors a second who fetched one byte, 41 to 48 downloads finished in 68 s. On 0.3.0, which refused 94% of the visitors, 128 did.

**Cause.** The [fix for three addresses](bug-three-addresses-filled-an-edge.md) lets a visitor close a download. The visitor leaves at
once, a waiting player takes the place, and the next visitor closes another. The choice ignored how far a download had come.

**Fix.** Of the downloads whose holder no other outweighs twice over, the one that has had the least content goes. Going by the largest
holder alone would leave one or two of the sample of 16 to choose from.

**Test.** `short_visits_close_no_download_that_has_come_far`, and two in `eviction.rs`.

**Cost.** Each visitor still closes a download, mostly one that has just begun: of 30 s, half were under 2 s old, and the oldest 27 s.
In the same run 107 and 108 downloads now finish, not 128, and 96-98% of the visitors are served.
Bots that have taken much can hold up to twice as many
places as the largest honest network, where they were held level with it.

Found by: a tester of the relays.
