# `key undo` reversed a halt or rollback that the owner had repeated

**How it showed.** A stolen key halted a rollout, or rolled a channel back. The owner did the same with a valid key. The undo then gave the release out again.

**Cause.** It passed over the entries that change nothing, and such a `channel set` logged none.

**Fix.** A valid key's entry for a share counts. `channel set` notes its choice in a log beside the channel's, if another key made the last move.

**Test.** `an_undo_keeps_a_halt_that_the_owner_has_repeated`, `an_undo_keeps_a_rollback_that_the_owner_has_repeated`.

**Cost.** Such a `channel set` takes about 100 bytes of history, and notes nothing if that is full.

A repeated `retire` leaves such a note too, one for all of its names (`an_undo_keeps_a_retire_that_the_owner_has_repeated`,
`an_undo_brings_back_all_but_the_folder_that_the_owner_has_retired_again`).

So does a `retire --undo` that finds a name which another key has brought back (`an_undo_keeps_the_return_of_a_name_that_the_owner_has_repeated`). That takes two more questions.
Its note does not keep what the thief had published again after a purge, nor a release that needs such a file, since the owner's command could not have brought those back
(`a_repeated_undo_keeps_only_what_was_back_by_then_and_had_not_been_deleted`).

**What is left.** A restore loses such notes, and the redo does not make them again (`a_repeated_undo_outlasts_a_restore`). No fix has been tried.

Found by: a tester of rollouts.
