# One liar served a retired name by having the honest edge passed over

**How it showed.** A liar called an absent name revoked, the honest edge disagreed at once, and a third edge was frozen. For the next
10 s the client took the liar's binding of a retired name, and asked nobody: 3 of 8 clients.

**Cause.** When a hearing ran out of patience, every edge that had been asked was noted as tardy, also one that had answered. Tardy
edges are not asked to confirm a binding.

**Fix.** Only edges that are still being waited for are noted.

**Test.** `an_edge_that_disputed_a_liar_at_once_is_still_asked_about_a_retired_name`.

**Cost.** None.

Found by: a tester of the clients.
