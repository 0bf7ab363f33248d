# An edge that had missed a compaction dropped its catalogue at its start

**How it showed.** An edge was down while 10,000 names were signed again, twice. Restarted behind 1 Mbit/s, it served nothing for 23 s.

**Cause.** It began again from a compaction whenever that was less to fetch, by however little. An empty catalogue serves nothing until it is
whole, where the stored one serves as soon as the withdrawals are known.

**Fix.** A relay with a catalogue gives it up only if the compaction is four times less to fetch, and never once it is serving. The same run
serves after 1.3 s.

**Test.** `a_restarted_edge_serves_from_its_catalogue_though_a_compaction_is_a_little_less_to_fetch`.

**Cost.** Up to four times the entries, of which its core may have to borrow some. One that has missed more still starts as an empty edge does.

Found by: a review of the fix for slow cores.
