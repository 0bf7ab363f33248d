# A folder's key kept a purged game on the origins

## How it showed

Found by reading, then shown by the test. A key for `/studio/replays` offered the root of the game's tree twice a second. After
`retire --now`, the game stayed on the origins for as long as that went on. The same offers could fill the tree's pins, so that
the owner's `key resign` was refused or aborted.

## Cause

An offer pins every tree of the publisher that it names, and roots are public. Only a put was checked against the key's folder.

## Fix

A folder's key pins only trees that have a file of that folder. Any other counts as lacking.

Nor is it told another tree's hashes. They are all that it takes to borrow a file's bytes for a tree of its own, so it could have
published a retired file that it never had.

## Test

`a_key_for_a_folder_cannot_keep_a_purged_game_on_the_origins` and `a_key_for_a_folder_is_told_the_hashes_of_its_own_trees_only`,
in `tests/cluster/publishing/protocol/folders.rs`.

## Cost

One more read of a header for each stored tree that such a key offers, beside the read of the whole tree.

Found by: the author of the origins' fixes, by reading.
