# False names shut an address out of the names that a cache knew

**Showed:** an address asked a cache for 16 absent names. From 8 s after any publish, it was refused a name that the cache held.

**Cause:** confirming a known name needed a place in the address's ration.

**Fix:** only unknown names are rationed. A known name has one question open at a time, whoever asks, and is forgotten at its first denial.

**Test:** `an_address_past_its_ration_still_gets_the_names_that_the_cache_knows`.

**Cost:** one address can have more than 16 known names confirmed at once.

Found by: a tester of delivery.
