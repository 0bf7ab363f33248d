# Rebuilding an index freed a whole tree for one rotten bit

## How it showed

An origin that had lost its index dropped a tree with one bad segment. Its peers had rotted elsewhere in that tree, so the file was lost.

## Cause

Salvage took any bad leaf in a tree of one file for a torn write.

## Fix

Such a record is kept as damaged, so repair can piece the tree together.

## Test

`salvage_keeps_the_good_segments_of_a_rotten_tree_until_it_is_repaired`.

## Cost

A torn record stays until the collector deletes it.

Found by: a tester of the core.
