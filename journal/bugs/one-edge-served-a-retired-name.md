# One edge could serve a retired name

**How it showed.** A liar served ranges of a retired file beside a prompt honest edge, and whole files beside one
that was 150 ms late.

**Cause.** The binding was only preferred to come from another edge than the first stripe. Other stripes, and a
late edge, left the liar both vouching and serving.

**Fix.** A file remembers who showed its binding. If its first bytes come from that edge, another of the region is
asked for the name before they are released. A name that is only opened is asked about at once, and so is a download whose part was
already complete. Asking two edges about every whole download was not built: it doubles look-ups, and an honest
edge that serves the content has vouched already.

**Tests.** `witnesses::one_edge_cannot_serve_*` and `one_edge_cannot_release_the_finished_part_of_a_retired_name`.

**Cost.** Nothing where the two edges differ. Otherwise the first byte waits for one look-up, and a connection if there
is none. If no other edge of the region answers, it waits 1 s, once in 10 s.

Found by: the audit of 0.3.0.
