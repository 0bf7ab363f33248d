# Withdrawals never reached an edge below a core on a slow line

**How it showed.** With 1 Mbit/s from the registry to the cores and origins, a release of 20,000 files was retired. The edge then answered 503 for a
live name until the cores had copied every entry, which took over a minute.

**Cause.** A core sends nothing while it fetches the answer on withdrawals. The edge gave a silent core 2 s, so it gave up each question
just before its answer, and asked again.

**Fix.** That time doubles whenever it has not been enough, up to 32 s, until the edge has caught up.

**Test.** `withdrawals_come_through_a_core_that_is_long_silent_over_each_question`.

**Cost.** An edge that is behind takes longer to pass over a second frozen core. The same run still refuses the name for 19 s: its 160 kB of
withdrawals share the line with five nodes' pages, and an edge that has not had them within 8 s must not serve.

Found by: a tester of far cores.
