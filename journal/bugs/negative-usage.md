# One negative report zeroed usage for good

**Showed:** After a core reported the lowest number there is, `usage` showed 0 whatever was served later.

**Cause:** amounts are signed and were added as they came, though no edge sends a negative one.

**Fix:** a negative amount counts as nothing in any sum, so a stored one no longer hides the other rows.

**Test:** `a_negative_report_takes_nothing_from_what_was_served`.

**Cost:** none. A stolen relay can still report too much.

Found by: the audit of 0.3.0.
