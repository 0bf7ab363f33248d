# A purge failed an unrelated publish

**How it showed.** `retire --now` of a small file made a publish of 84 MB over 100 Mbit/s exit 5, with "it lacks the tree". The two files
shared 200 kB of zeros, or of noise. It came with [the search for later uploads](a-later-upload-kept-purged-bytes.md).

**Cause.** A purge drops a tree that has a chunk of the purged file, and the tree goes once its upload is aborted. Origins then deleted every
tree of that upload, 2 s after it arrived. A publisher hears of an abort only when it commits. It never got receipts, so it kept sending under the
same id. On loopback it sent everything within those 2 s, which is why no test saw this.

**Fix.**

- A publisher starts a new attempt if it has failed because origins lack trees that it has sent. It stops sending to an origin that has been
  losing them for its patience. Each further tree would end that origin's fault, so a majority might never be at fault at once.
- An upload's own chunks of one repeated byte are no remnant. They can be in each of its trees.

| Design | Outcome |
|---|---|
| Keep the other trees of an upload that has a link | Built, and taken back: [it kept purged bytes](an-interrupted-upload-kept-purged-bytes.md). The publish took 26 s |
| Leave an upload with a link alone | Not built. "Deleted" would be false if it then died |
| Keep the other trees of any upload, live or dead | Written, and dropped. A dead upload would keep, for a day, the end of a purged file that reaches into its next tree by less than a chunk |

**Tests.** `a_publish_under_way_outlasts_a_purge_and_keeps_no_end_of_the_file_in_its_next_tree`, `a_purge_takes_nothing_from_a_publish_under_way_that_shares_only_padding`,
`only_the_loss_of_a_tree_that_was_sent_calls_for_a_new_upload`. The slow line was tried only with the tester's script.

**Cost.** The publish sends everything about three times. That of 84 MB took 21 s beside a purge that shared zeros, and 59 s with noise. Purges that abort eight of its uploads fail it.
A publisher of 0.4.0 still fails. A longer `--timeout` at first made the others resend for that long, so they now give up on lost trees after 20 s at most.

Found by: a tester of the last fixes.
