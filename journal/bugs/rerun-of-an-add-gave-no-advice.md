# A rerun of `overlay add` gave no advice

**Showed:** if the first run had saved the node's record but not sent it, a rerun said only that the id was taken.

**Cause:** the advice to run `overlay sync` came only from the first run, and a killed one prints nothing.

**Fix:** the refusal gives that advice too. It still exits 1, since the options may differ from those of the first run.

**Test:** `a_rerun_of_an_add_says_how_to_finish_it`.

**Cost:** nothing.

Found by: a tester of plain use.
