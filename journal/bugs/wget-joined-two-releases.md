# wget joined two releases in one file

**How it showed.** `wget -c` through a channel that had moved exited 0, with the start of the old file and the end of the new.
So did a plain `wget` that tried again after a dropped connection.

**Cause.** It sends no `If-Range`, so nothing says which version it holds.

**Fix.** Through a channel, an edge redirects wget to the release's own name, where its retries stay. An open-ended range through a channel
is then a later run's, and gets 428.

| Considered | Why it lost |
|---|---|
| [Only the refusal](../../experiments/refused-resume/README.md) | A plain `wget` fails for good at its first dropped connection |
| Only the redirect | A second `wget -c` asks the channel again |
| Ignore the range | wget skips as many bytes as it has, and appends the rest |
| Refuse every client's range that names no version | Video players' seeks, `curl -r` and aria2's connections are such ranges, and the manual says that they work |
| Redirect every client | The manual's `curl -f -O` follows no redirect |
| Refuse only if the channel has moved | An edge's row for a channel has no history, and the request has no date |

**Left.** `curl -C -` sends exactly what `curl -r 40000-` does, so it can still join two releases, as can any other client that resumes so.
wget2 is left alone too. Version 1.99.1 exited 0 on seven of the eight failing statuses tried, and the eighth, 404, would be a false answer.
A cache in front of the edge may answer wget's range by itself.

**Test.** `wget_resumes_by_a_releases_name_and_not_through_a_channel` and `wget_stays_with_its_release_if_the_channel_moves_before_a_retry`.
`curl_joins_no_two_releases_when_it_resumes_through_a_channel` is expected to fail.

**Cost.** wget takes one more round trip through a channel. A later run cannot resume through one that has stood still either, nor use `--start-pos` there.
