# Far nodes stopped following the catalogue after a change of leader

**How it showed.** With 400 ms between hosts, a core or an origin lacked a new name for 9 to over 30 s after the leader was
killed, and `tests/programs/distance.rs` failed 3 runs in 40. A core that answered rounds but no pages made its edge fail a
third of its requests for channels.

**Cause.** Pages followed the parent of the rounds, and a request was dropped with its link whenever that changed. Far
replicas win rounds in turn, and opening a link takes three round trips, so no page ever arrived. The same rule sent pages
back to a withholding core every 5 s.

**Fix.** `race.rs`: pages have a route of their own, and keep a parent until it fails or loses. A late page goes to a second
parent as well, and the first true page wins. Pages try a preferred parent again at most every 30 s.

Only deleting the rule would have been enough for far nodes. But a frozen parent would then hold each of its children for 2 s,
and with time-outs on progress a core could trickle one page for two minutes. A race ends both after half a second.

**Tests.** In `follower/tests/following/pages.rs`: `a_page_arrives_though_rounds_change_parent_faster_than_it_takes`,
`a_parent_that_gives_rounds_and_withholds_pages_delays_only_the_first_name`, and, for the race,
`a_parent_that_trickles_a_page_loses_it_to_another`.

**Cost.** A slow page may be sent twice. A lost race is followed by twice its time without one, which bounds that at a sixth
of a slow line.

Found by: the audit of 0.3.0.
