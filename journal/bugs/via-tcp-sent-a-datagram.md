# `--via tcp` sent a datagram

**Showed:** with `find_caches`, a launcher that was told to send no datagrams broadcast one.

**Cause:** the search for caches did not look at `via`.

**Fix:** `Via::Tcp` turns the search off. The caches that the settings name are still used.

**Test:** `a_launcher_finds_the_cache_on_its_network_which_serves_only_private_addresses`.

**Cost:** such a launcher must be told of its cache.

Found by: a tester of delivery.
