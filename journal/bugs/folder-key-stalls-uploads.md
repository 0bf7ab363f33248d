# A folder's key held up the game's publishes

## How it showed

A key for `/studio/replays` announced four full trees to each origin, and sent a byte of each every 10 s. The studio's own key
could publish nothing.

## Cause

All keys of a publisher shared one allowance of memory for arriving trees.

## Fix

The keys for each folder have an allowance of their own. All the folders of one publisher share twice that, so that many stolen
folder keys cannot take the origin's whole memory from other publishers.

## Test

`keys_for_folders_that_send_slowly_hold_up_neither_the_game_nor_another_folder` in `tests/cluster/publishing/protocol/folders.rs`.

## Cost

One publisher can now take 192 of the 512 MiB, and not 64. Stolen keys for two folders hold up that publisher's other folders
until they are revoked.

## What else was weighed

A least rate only makes the thief send faster, and fails honest slow lines. An allowance for each key would let a publisher
with eight keys hold up everyone.

Found by: the audit of 0.3.0.
