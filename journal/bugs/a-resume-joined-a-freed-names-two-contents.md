# A resume joined the two contents of a freed name

**How it showed.** After `retire --now --free` and a new publish, `curl -C -` and wget exited 0 with a file that began as the thief's and ended as the owner's.

**Cause.** Edges refused a resume that names no version only through a channel, since a name was taken to have one content.

**Fix.** An edge notes each name that its catalogue frees, in the file `freed` of its data folder, and refuses such resumes of those too.
A tester of the fix found that one failed write lost the note. It is now tried again with each later page of the catalogue, and as the edge stops.

An edge that started empty after a compaction never read the freeing, so compactions now keep it, and its name's latest entry. All seats must find the
same gaps, and each builds on those that it has stored. So the ledger notes where the first name was freed under the rules of level 3, and only
freeings from there on are kept.

**Cost.** These clients can never again resume a freed name. Every node keeps an entry for each freeing for good, and up to one more gap.

**Left.** An edge does not know of a freeing that it read before its upgrade, or that was made under earlier rules and compacted away before it got there.

**Tests.** `a_freed_name_is_resumed_only_by_a_client_that_names_its_version`, `an_edge_that_starts_empty_after_a_compaction_resumes_no_freed_name`.
`a_name_that_was_freed_before_an_upgrade_is_known_to_have_been` is expected to fail.

Found by: a tester of HTTP.
