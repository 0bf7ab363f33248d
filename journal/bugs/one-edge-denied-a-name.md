# One edge could deny a name

**How it showed.** Beside an honest edge that greeted 150 ms late, or said "busy" once, a liar's "not found" was
reported. It was so for 19 of 20 new names, and an update deleted a preload on it.

**Cause.** `inquire` counted denials, not edges. When the honest edge was late or resting, the choice fell back to
the liar, which denied again.

**Fix.** A denial opens a `Hearing`, which asks only other edges, resting ones too. It stands when a second edge
joins it, or none has shown any work for 3 s. While one is busy or holds the question, the call waits, and ends
as a time-out.

**Tests.** `witnesses::one_edge_cannot_deny_*`, and `a_denial_*` for the other side.

**Cost.** Beside only a frozen or cut-off edge, "not found" takes 3 s. With two edges, a liar that is always busy
turns a true "not found" into a time-out. That would have let it stop updates, which look for deltas that may not
exist, so those use `open_optional` and wait 1 s. A false denial there costs only bytes.

Found by: the audit of 0.3.0.
