# Edges heard of a secret path that was joined to a channel

**How it showed.** `get /studio/beta/maps/a.pak --secret` sent the hash of that name, where `/studio/beta` is a channel.

**Cause.** Each folder of the name was looked up only as a release.

**Fix.** It is also looked up as a channel. No name is published under a channel of releases, so that is refused even if its
release is public now.

**Test.** `a_path_that_is_joined_to_a_channel_reaches_no_edge`.

**Cost.** One more ask for each folder, in the same round trip.

Found by: a tester of publishers' rights.
