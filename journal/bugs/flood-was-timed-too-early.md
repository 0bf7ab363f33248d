# The benchmark timed a flood before it had its rate

**Showed:** short cold rows kept 61-97%, while their flood averaged 0.8 to 1.7 million packets a second.

**Cause:** each attacking thread built its own link after the flood had been started, and a cold trial was timed from that start.

**Fix:** the links are built while the flood is aimed. A cold trial also lets it run for as long as a warm one does, before its players arrive.

**Test:** `a_flood_has_its_links_before_it_starts`.

**Cost:** a row takes a few seconds longer, and cold figures are lower than those of 0.3.0's benchmark.

Found by: the audit of 0.3.0.
