# A killed update's folder could not be linked

**How it showed.** An update made a folder and was killed, and the player moved that folder and linked it. The next release's update exited 0. If it had dropped the folder, the killed one's files stayed. If it had changed them, the link was displaced.

**Cause.** Only the folders that the record had placed were looked at, and only the wanted release's files counted as the game's.

**Fix.** A link at a folder that was coming in is followed if all behind it is the wanted release's, or was coming in too.
Following every such link would be wrong: the killed update may have been about to displace a link to the player's documents.

**Tests.** `a_folder_that_a_killed_update_has_made_can_be_moved_and_linked`, `a_killed_update_opens_no_link_to_the_players_documents`.

**Cost.** None without such a link.

Found by: a tester of installs, by reading.
