# `lab sim` failed about one seed in 500

**How it showed.** An edge still refused a valid name 6 s after every fault had ended, in 5 of 2,400 new seeds.

**Cause.** A real core passes on another core's nonce only while it hears the registry itself. That rule was in the driver, so
the simulated cores lacked it, and two that had lost the registry waited for each other's rounds.

**Fix.** The rule is `Rounds::takes_nonce_of`, which the driver and the simulation both call. No limit of the simulation changed.
With it, 4,000 seeds from 7,700,000 pass.

Asking the next parent after at most 2 s or 1.5 s, in place of 3 s, was tried alone and left seed 7700793 failing.

**Test.** `no_seed_breaks_a_promise` in `lab/sim` now also runs those five seeds.

**Cost.** None.

Found by: the audit of 0.3.0.
