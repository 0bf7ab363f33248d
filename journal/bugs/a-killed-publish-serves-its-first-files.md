# A killed publish leaves its first files served

**How it showed.** A publish of 20,000 files was killed after its first commit. Those files were served by their own names, with the right bytes, and the release was not.

**Cause.** A commit has at most 4,096 names, and each is live from its own commit on.

**Fix.** None yet.

| Design | Outcome |
|---|---|
| [A marker name](../../experiments/unfinished-marker/README.md), after which edges deny the folder's files until the release is bound | Built. It hides the killed publish's files. But the registry still calls them live, so a later `publish` of one exits 0 and the edge answers 404. That is worse than the bug |
| One change for all names, or holding the files and bringing them back in the last commit | Not built. One change of 200,000 entries would hold up revocations, which is why commits are bounded |
| The leader retires the files when the claim lapses | Not built. They are served for that minute, and replicas make no change that has no author |
| Replicas store each commit unapplied, and apply them one by one once the last has come | Not built, and the most promising. Receipts, quotas and the leader's checks must then hold across that wait |

**Test.** The expected failure `a_large_publish_that_is_killed_leaves_none_of_its_files_served`.

**Cost.** None.

Found by: a tester of publishing.
