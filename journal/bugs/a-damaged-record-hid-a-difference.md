# A damaged record cost a restorable file

**How it showed.** A restorable file's successor became a `once` file while the install's record was damaged. `update` exited 0, and `restore` then failed.

**Cause.** With no record, an update reads the player's files too, for chunks to reuse. The file that was leaving the install was among them, so its chunks counted as staying.

**Fix.** Only files that the record or the wanted release lists count.

**Test.** `a_replaced_file_outlasts_its_successor_becoming_the_players_while_the_record_is_damaged`.

**Cost.** None.

Found by: a tester of the clients.
