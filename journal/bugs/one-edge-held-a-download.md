# One edge could hold a download

**How it showed.** A liar kept a download from the honest edge, or alive past its time-out, in five ways.

| Conduct | Cause | Fix |
|---|---|---|
| Two true bindings in turn | Each counted as progress, and restarted the reader with no setback | An earlier entry of the same era is a fault, and a binding is progress only when a call first gets it |
| Empty data frames | Any frame ended a stall | Only one with bytes does |
| An endless binding, or 1.2 s for each | Only the gaps between parts were timed | A question is timed from its start. After 1 s another edge is asked too, and preferred for 10 s |
| A false byte each second | Unverified bytes put off the time-out for ever | Only whole segments do, and for a look-up only up to three time-outs |

A late record does not rest its edge: on a slow line an honest one's records wait behind its content, which should stay
where it is. Bulletins are not timed so, since during an election all edges are late with them. A reader still waits while whole
segments of its later runs come, because a run that was refused once is queued behind them.

**Tests.** `stalling::`, and `an_empty_frame_does_not_end_a_stall_and_a_stray_byte_is_no_flow`.

**Cost.** A record that takes over 1 s is fetched twice.

Found by: the audit of 0.3.0.
