# Short visits starved the downloads of a full edge

**How it showed.** With 64 places, 80 players in four networks each took 30 s for a file, and began again after a failure. Beside
8 visitors a second who fetched one byte, 41 to 48 downloads finished in 68 s. On 0.3.0, which refused 94% of the visitors, 128 did.

**Cause.** The [fix for three addresses](three-addresses-filled-an-edge.md) lets a visitor close a download. The visitor leaves at
once, a waiting player takes the place, and the next visitor closes another. The choice ignored how far a download had come. And until a
sweep had seen it, a download that had just begun counted as idle, so that any newcomer could close it, as on 0.3.0. So could one
whose reader had paused for a moment, and was in debt for it.

**Fix.** A newcomer who would close a download takes one of a sixteenth more places. Once those are full, the download that has had the
least content goes, of those whose holder no other outweighs twice over. In its first 2 s, a connection is downloading once it has been handed a segment. A debtor's HTTP response is
downloading until it has paused for 5 s.

**Tests.** Those in `frontend/tests/frontend/full_table.rs`, and two in `eviction.rs`.

**Cost.** A sixteenth more connections, at most 2,048. Bots that have taken much can hold up to twice as many places as the largest
honest network. A bot that never reads keeps its place for 5 s, unless its network holds far more than the newcomer's.

**Second fix.** Responses were still reset while the same holders had connections that would have lost nothing. Now one goes first that is
between two requests, and one of our own client, which resumes, goes before a response
(`strangers_who_stay_cut_no_response_short_while_others_are_between_requests`).

**Third fix: refuse.** A response that is being read is never closed for a newcomer now (`strangers_who_stay_close_no_download`). When the spare places are full,
a latecomer that is between requests gives way, and otherwise the newcomer is refused. Two rules keep that from being a cheap lock-out. A large holder's response that trickles at under 64 kbit/s still
goes, so the table costs bots 2 Gbit/s. And half of the spare places are only for networks that hold under four, so filling them takes over a hundred networks.

No rule avoids both harms. Take a table that a few
networks fill with slow downloads. Up to any time T, honest carriers and bots can send the very same packets. The table is bounded, so
an edge either resets a download before T, which is this bug, or refuses every further newcomer until T, which is the lock-out by three addresses.

Other rules only move the choice:

- Sparing downloads above some rate, or below some age, or networks below some share, tells bots what to keep to.
- Limiting each network to a multiple of the free places needs no reset, but networks that come one after another each take most of what
  is left, so a few dozen fill the table.
- Pausing a download in place of resetting it keeps its socket and its buffers, which are what the table bounds.

Found by: a tester of the relays.
