# A secret single file on a game's channel deleted the game

**Showed:** `publish build/game.bin --channel /studio/stable --secret S`, a slip, was accepted. Each player's `update` then removed the game and exited 0.

**Cause:** a secret file is stored as a release, so the registry's rule against a change of kind does not see it. An install takes anything from a channel
that it has followed.

**Fix:** `update` refuses a single file in place of a game as another game, whatever the channel. An install that has always held such a file still updates.

**Test:** `a_secret_single_file_on_a_games_channel_does_not_delete_the_game`.

**Cost:** a deliberate change needs `--replace`.

Found by: a tester of the clients.
