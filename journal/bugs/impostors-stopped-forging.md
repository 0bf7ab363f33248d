# The checker's impostors stopped forging for relays

Found by the full test run.

**How it showed.** `the_checker_catches_each_planted_bug` no longer saw a relay that verified nothing.

**Cause.** An impostor never claims a level, so relays had sent it the plain ask for a run, the only one that it knew. With the code for nodes of 0.3 gone, relays always
state their binding. It answered that with a malformed frame, and was dropped before it could lie.

**Fix.** It takes both asks alike. One run in four then still showed no forgery, so its first lie also lasts until someone has asked for content.

**What failed.** That wait alone.

**Cost.** Its other lies begin up to 20 s later.
