# A purge failed an unrelated publish

**How it showed.** `retire --now` of a small file made a publish of 84 MB over 100 Mbit/s exit 5, with "it lacks the tree". The two files
shared 200 kB of zeros, or of noise. It came with [the search for later uploads](a-later-upload-kept-purged-bytes.md).

**Cause.** A purge drops a tree that has a chunk of the purged file, and the tree goes once its upload is aborted. Origins then deleted every
tree of that upload, 2 s after it arrived. A publisher hears of an abort only when it commits. It never got receipts, so it kept sending under the
same id. On loopback it sent everything within those 2 s, which is why no test saw this.

**Fix.**

- An origin keeps the other trees of such an upload if it has a link. The publisher sends the one tree again, hears of the abort, and its next attempt finds all of them.
- An upload's own chunks of zeros are no remnant. They can be in each of its trees.
- A publisher starts a new attempt if it has failed because origins lack trees that it has sent. That covers an origin that has restarted, runs 0.4.0, or had yet to get the tree.

| Design | Outcome |
|---|---|
| Only start a new attempt | Not built alone. Each purge would cost the whole upload, and eight in a row would fail it |
| Leave an upload with a link alone | Not built. "Deleted" would be false if it then died |
| Keep the other trees of any upload, live or dead | Written, and dropped. A dead upload would keep, for a day, the end of a purged file that reaches into its next tree by less than a chunk |

**Tests.** `a_purge_costs_a_publish_under_way_only_the_tree_that_has_some_of_the_bytes`, `a_purge_takes_nothing_from_a_publish_under_way_that_shares_only_zeros`,
`a_dead_upload_keeps_no_end_of_a_purged_file_that_reaches_into_its_next_tree`, `only_the_loss_of_a_tree_that_was_sent_calls_for_a_new_upload`.

**Cost.** The publish sends the trees with such chunks twice, and origins read all of its trees back. The publish of 84 MB took 21 s beside
a purge that shared zeros, 26 s with noise, and 79 s if every origin was restarted after the purge. If it dies after the purge,
its other trees stay for ten minutes, with any stretch of the purged file that holds no whole chunk.

Found by: a tester of the last fixes.
