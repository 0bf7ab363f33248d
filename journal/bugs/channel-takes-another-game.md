# A channel took another game's release, and players' games were deleted

## How it showed

A mistyped `channel set` pointed a game's channel at the editor. Both had `--game` labels. The next update replaced the game.

## Cause

The registry never compared labels, and a launcher did not on a channel that it had followed.

## Fix

The leader refuses such a move or rollout without `--allow-kind-change`, which protects older launchers too. A launcher whose channel has changed its label keeps the files that it replaces or drops.

## Test

`a_channel_takes_another_games_release_only_when_asked` and `a_followed_channel_that_goes_to_another_game_deletes_no_install`.

## Cost

If a studio does change a game's label, players keep those copies until they delete them.

## What failed

At first the launcher refused the update. A tester showed that this also bars the way back: whoever had installed a thief's release with another label kept it after `key undo`.

Found by: a tester of a studio's week.
