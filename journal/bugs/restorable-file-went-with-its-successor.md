# A restorable file was lost with the one that replaced it

**How it showed.** A player deleted a patched file, and then updated to a release without its bytes. `restore` could no longer make the file before it.

**Cause.** Only the difference is kept. An update stored the chunks that it took away, and not those that had gone already.

**Fix.** It downloads those from the installed release before it leaves that.

The same loss came when the successor was marked `once`, and so left the install. Its chunks are now stored then
(`a_replaced_file_outlasts_its_successor_becoming_the_players`). A tester once lost it that way with a damaged record and a killed update. Those steps now keep it
(`a_replaced_file_outlasts_its_successor_becoming_the_players_in_a_killed_update`).

**Test.** `a_replaced_file_outlasts_the_loss_of_the_one_that_replaced_it`.

**Cost.** That download, which a dry run does not count. It needs its room twice for a moment. At first a lack of that room failed the update. Now it is a warning.

**What is left.** The file is still lost if that release is retired, or needs another secret or ticket
(`a_replaced_file_outlasts_the_loss_of_its_successor_and_of_that_ones_release`). Its bytes are then nowhere in reach: the player has deleted them, and a retire forbids edges to serve them.
The update was silent about that, and now warns. Only
[keeping every file whole](../../experiments/keep-every-old-file) prevents that, and it doubles such installs.

Found by: a review of the journal.
