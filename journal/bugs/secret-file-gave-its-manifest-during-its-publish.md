# A secret file that was published during the call gave its manifest

**Showed:** players with the right secret polled for a replay. In 19 of 100 first successes `get`, `ridgeline_read` or `ridgeline_stat` gave the
encrypted manifest, or a folder, and reported success.

**Cause:** `SecretFile::find` gave `None` both for a public name and for an absent one. Its callers then looked the name up again, found it, and
read it as it is stored.

**Fix:** an absent name is `NotFound`. That also mends launchers that call `find` themselves.

**Test:** `an_absent_name_is_not_called_public`.

**Cost:** a launcher that expected `None` for an absent name gets the error one call sooner.

Found by: a tester of the clients.
