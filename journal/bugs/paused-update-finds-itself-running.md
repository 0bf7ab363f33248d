# A paused call could not go on at once

**Showed:** the same call straight after a cancel said that another update was running.

**Cause:** the cancelled call's threads hold the lock until their step ends, as they must.

**Fix:** a call waits for cancelled calls of its own process on that folder (`turn.rs`). A running one is still refused at once.

**Tests:** `a_cancelled_call_can_be_made_again_at_once`.

**Cost:** none.

Found by: the audit of 0.3.0.
