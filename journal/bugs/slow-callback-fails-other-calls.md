# A slow callback made calls of the C library time out

**Showed:** while one thread's progress callback waited, a read on another thread ended with `RIDGELINE_UNAVAILABLE`, beside a
healthy edge. A wait longer than the time-out could fail its own call too.

**Cause:** the calling thread ran both the work and the callback. The work stood still, perhaps in the middle of drawing a
bulletin that other calls were waiting for.

**Fix:** the work has a thread of its own, and the calling thread only reports.

**Test:** `a_callback_that_waits_holds_up_no_other_threads_call`.

**Cost:** a thread for each call. A callback that waits no longer holds its own call up, so its cancel can come too late.

Found by: a review of the fixes near it.
