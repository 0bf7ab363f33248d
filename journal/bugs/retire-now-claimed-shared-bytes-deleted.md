# `retire --now` said "deleted" of bytes that stayed

Overtaken by [erasing leaves](../erasing-leaves.md), which ends this bug.

**How it showed.** A small file's bytes stayed on the origins while another name of its tree was live or held.

**Cause.** Origins delete whole trees, and the command did not look at who shares them.

**Fix.** If the names do not fill their trees, it finds the names that share them, says "withdrew", and lists those. The
bytes still stay until they are deleted too.

**Test.** `deleting_a_file_says_which_names_keep_its_bytes`.

**Cost.** In that case it reads all of the publisher's live and held names.

**Still open.** `a_purged_file_is_erased_from_a_tree_that_it_shares_with_a_live_one` is expected to fail.

## An attempt that was taken out

[experiments/trimmed-trees](../../experiments/trimmed-trees) erases the bytes. A leaf commits to its file's name, so the index can note the
leaves whose binding has ended. The collector has every upload aborted that could bind them again, and writes a record that borrows
the other bytes and keeps every hash. The root and all proofs stay as they are. It passed its own tests and 600 simulated runs, and a
tester then found these faults:

| Fault | In the patch |
|---|---|
| Repair took a peer's trimmed copy for a damaged one that had the last bytes of a live file | Such copies are pieced together. The patch's test of this passes without the fix too, and needs a harsher order |
| Each trim aborted a running `key resign`, which gave up while small files kept ending | A trim waits for a running upload |
| After a restore, ending one file erased a neighbour that had been published again | An old end marks no leaves |
| One erased file that a restore revived kept its neighbours from an undo or a new key | Origins say which leaves they lack |
| A tree whose only rot was in the purged file was never trimmed or mended | Piecing leaves out ended leaves |
| A release's block kept a copy of the file | Fixed in the command, apart from the patch |
| An origin of 0.3.0 can neither copy nor read a trimmed tree, so going back to it takes live files offline | Open. Trimming could wait until the whole group is upgraded |
| What was purged while an origin ran 0.3.0 stays there | Open. It needs one reading of the catalogue after the upgrade |

Losing acknowledged data is worse than keeping purged bytes and saying so, and there was no time to test the fixes as hard as the first
version. Binding the neighbours to new trees would need their publisher's key, which neither the operator nor the end of a hold has.
Holes in the old record would look like rot to an origin that has lost its index.

## Why no other design was taken

A fix must not lose a live byte, beside origins of 0.3.0 or after a restore. The tree's root covers the purged leaf, so there are three ways:

| Way | Why not |
|---|---|
| Keep the tree, without those bytes | That is trimming, whatever its form. To an origin of 0.3.0 the copy is damaged: it cannot copy the tree to an empty disk, so the neighbours have fewer copies than promised |
| Bind the neighbours to a new tree, and delete the old | It needs their key. And every earlier backup binds them to the old root, so a restore would leave live names with no bytes |
| Never put two names in one tree | It is safe, but helps nothing that is stored already, and costs a signature, a root in each relay's cache and at least 4 KiB for each small file. Sharing a signature among a batch is what the design rests on |

The second way needs no new format, so it was tried by hand, with the one means that exists: revoke the key, and publish the neighbour again
under a new one. The purged bytes then left all three origins, and the neighbour's stayed. But after a restore of a backup from just before, the
neighbour was live with no bytes, `key resign` could not bring it back, and every origin was degraded. Keeping the old tree for the hold would only
move that to older backups. There are three more obstacles:

- `key resign` signs the same trees. The registry lets no key swap the trees of a name whose key is valid, since a thief could do so too.
- A held neighbour can be bound only by making it live.
- The operator could grant itself a key. But the names would leave their publisher's record, so `key resign` would skip them after the next theft.

So the bytes stay, and the command says which names keep them.

Found by: the audit of 0.3.0.
