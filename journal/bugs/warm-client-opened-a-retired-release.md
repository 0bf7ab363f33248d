# A warm client installed a retired release

**How it showed.** A launcher read a channel, a release was retired while the cores were frozen, and the same client
then installed it through honest edges.

**Cause.** `Client::find` opened a release under any full bulletin whose lease held, also one from before the call.

**Fix.** The exception is deleted: a release is always looked up under a bulletin drawn after the call began.

**Test.** `a_warm_client_does_not_open_a_release_that_was_retired_before_the_call`.

**Cost.** A bulletin and a second look-up for each release that a warm client opens.

Found by: the audit of 0.3.0.
