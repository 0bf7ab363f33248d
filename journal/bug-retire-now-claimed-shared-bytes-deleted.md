# `retire --now` said "deleted" of bytes that stayed

**How it showed.** A small file's bytes stayed on the origins while another name of its tree was live or held. That was so for 98
of 112 replays from the Rust `Publisher`'s batches.

**Cause.** Origins deleted only whole trees.

**Fix.** They *trim* a tree that stays. A leaf commits to its file's name, so it belongs to one name, and the index notes the leaves
whose binding has ended. The collector treats those as it does a tree: it first has every upload aborted that could bind them again.
It then looks their names up once more, and writes a record that borrows the other bytes and keeps every hash. So the root and all
proofs stay as they are, and the erased bytes are freed with their last user.

A receipt needs the binding's own leaves, and an upload of the same tree sends the erased ones again. If a name comes to need them,
as after a restore, the tree counts as missing, but its other files are still served, signed again and copied to new origins.

Testers found four faults in the first version of this. Repair took a peer's trimmed copy for a damaged one that had the last bytes of
a live file. Now no copy replaces one that has other leaves: the two are pieced together, and a leaf is left out only if it is good
nowhere and has ended. That also mends a tree whose only rot is in a purged file, which was the second. And commands asked about whole
trees, so one erased file kept its neighbours from an undo or a new key. Origins now say which leaves they lack.

A fourth was that each trim aborted a running `key resign`, which gave up while small files kept ending. A trim now waits for an upload
whose link is in use (`a_trim_waits_for_an_upload_that_is_running`).

**Tries.** The first fix only made the command say "withdrew" and list the names that kept the bytes. Binding the neighbours to new
trees would need their publisher's key, which neither the operator nor the end of a hold has. Holes in the old record would look
like rot to an origin that has lost its index.

**Tests.** `tests/cluster/publishing/trimming.rs`, and `no_seed_loses_a_file_to_the_trimming_of_its_tree` in `lab/sim`, which races
trimming against uploads of the same tree and against borrowers.

**Cost.** Trimmed records have format 3, which 0.3.0 takes for damage, and repair links of level 2 say what a copy lacks. So an origin
that still runs 0.3.0 cannot copy a trimmed tree. Each trim writes the tree's header again. What was purged before an origin's
upgrade stays until its tree goes, or until it rebuilds its index.

Found by: the audit of 0.3.0.
