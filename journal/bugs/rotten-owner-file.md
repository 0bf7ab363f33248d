# One flipped bit in `owner` kept a node from starting

## How it showed

An origin or an edge exited at every start, and said that its folder held the state of another overlay's node.

## Cause

The file that says whose folder it is has no checksum, and a damaged line looks like another node's.

## Fix

The line is kept twice. A folder is the node's own if either copy says so, and the other is then written again
(`data_dir.rs`). A checksum in the same file would make 0.3.0 refuse the folder after a failed upgrade.

## Test

`a_flipped_bit_does_not_make_a_folder_another_nodes`, in `data_dir.rs`.

## Cost

A new file, `owner.copy`, with the same line as `owner`.

Found by: a tester of the core promises.
