# A lost delta could not be retired

**How it showed.** After a restore, a release that had been deleted was published again under a new key. Its delta stayed live under the revoked key,
with no bytes. So the origins were degraded and `key resign` exited 1. It advised retiring the name, which was refused as a file of the release.

**Cause.** `retire` kept all of a release's own older parts, although the registry lets go of those under a revoked key.

**Fix.** It takes a delta or a list of ancestors that is under a revoked key. No edge serves those, and players do without.

**Test.** `a_delta_that_is_left_under_a_revoked_key_can_be_retired_from_a_live_release`.

**Cost.** Nothing.

Found by: a tester of the operator's tools.
