# The checker blamed an edge for a retire that a split had caught

Found by the full test run.

**How it showed.** One run of three, with the registry down or the witnesses split, said that an edge had denied the live `retired-0`.
Its record was not kept, so the cause is inferred from the verdict: the retire was tried and never acknowledged, and another edge served the name over 10 s later.

**Cause.** While the witnesses are split, a retire can be logged and not acknowledged. Edges on the replicas' side then deny the name, and the others serve it.
That is allowed. The checker allowed it only for the name that the split's own story retires, but other stories retire names all the time.

**Fix.** The same rule, for every retire that is undecided as the split ends: the denial is right only if the registry has logged it.

**Test.** `the_promises_hold_with_the_registry_down_or_the_witnesses_split`.

**Cost.** None. The product is unchanged.
