# Origins of 0.3.0 seemed unreachable, or to lack the names

**How it showed.** Beside them, `retire --now` of a held release said that they "cannot be reached", and `retire --undo`
with only the root key that they do not store these names. Both failed safely.

**Cause.** The request for a manifest and the operator's offer were sent whatever the link's level.

**Fix.** They go only over links of level 2, and the message says which origin must be upgraded.

**Test.** `origins_of_an_earlier_version_are_named_as_the_cause`.

**Cost.** None.

Found by: a review of the fix.
