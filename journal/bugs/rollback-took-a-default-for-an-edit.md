# A rollback took an unchanged `once` file for an edit

**How it showed.** `update` and `verify` exited 0 with the bad release's file in place. The install had been made by 0.4.0, or an update had been killed before the file was marked.

**Cause.** 0.4.0 did not note which release wrote such a file, and the guess was the installed one. After a kill, only what the record had placed was read, and not what was coming in. So a killed update's folder also stayed where a later release ships a file once, and its file in a folder's place was displaced though edited.

**Fix.** A rollback compares an untraced file with the manifests of the releases before, and with those that the install has kept
(`a_rollback_updates_an_untraced_file_whose_release_is_retired`). What was coming in counts as an origin.

**Test.** The tests of rollbacks and of killed updates in `releases/once.rs`.

**Cost.** Such a rollback reads up to 17 more manifests.

**What is left.** An untraced file whose release can no longer be read, and is older than the last two that were installed, is taken for an edit. Nothing else knows its bytes
(`a_rollback_updates_an_untraced_file_whose_manifest_is_nowhere`).

Tracing every file that differs from its notes was tried, and undone: each player with edited settings then needed all earlier releases, and failed while origins were down.
Only `verify` does that, and a rollback whose notes do not know the installed release, which shows that 0.4.0 has installed it (`a_rollback_updates_a_file_that_a_launcher_of_0_4_has_written_anew`).
A step forward wipes out that sign, and the file then stays until `verify` (`a_rollback_updates_a_file_that_a_launcher_of_0_4_wrote_anew_before_a_later_update`).

An install of 0.4.0 also lost sight of a rollback from a retired release, whose list of ancestors is retired too, and displaced changed settings.
The manifest that it had before now shows one step back. Nothing shows more (`settings_from_0_4_outlast_two_steps_back_from_a_retired_release`):
a manifest has neither its release's name nor a date, and lists of ancestors point only backwards. The install sees the same as in a step forward to a release that drops the mark, where the file must be replaced.

Notes from before 0.4.0 ran can show it, but are replaced unasked (`an_edit_outlasts_a_rollback_from_a_retired_release_that_a_launcher_of_0_4_installed`).
Asking them has not been tried: they do not say that 0.4.0 went forward.

Found by: a tester of installs.
