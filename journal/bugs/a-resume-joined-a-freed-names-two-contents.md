# A resume joined the two contents of a freed name

**How it showed.** After `retire --now --free` and a new publish, `curl -C -` and wget exited 0 with a file that began as the thief's and ended as the owner's.

**Cause.** Edges refused a resume that names no version only through a channel, since a name was taken to have one content.

**Fix.** An edge notes each name that its catalogue frees, in the file `freed` of its data folder, and refuses such resumes of those too.
A tester of the fix found that one failed write lost the note. It is now tried again with each later page of the catalogue, and as the edge stops.

**Cost.** These clients can never again resume a freed name.
An edge does not know of a name that was freed before it was upgraded, or whose entry was compacted away before it got there. Compactions could keep those entries, but
all seats must find the same gaps, and each builds on those that it has stored. That was not built.

**Tests.** `a_freed_name_is_resumed_only_by_a_client_that_names_its_version`. `an_edge_that_starts_empty_after_a_compaction_resumes_no_freed_name` is expected to fail.

Found by: a tester of HTTP.
