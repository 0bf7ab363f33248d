# Installs mistook which way they went

**How it showed.** Release 2 shipped as any file what release 1 had shipped once. After a rollback to 1 and a return to 2, the changed file stayed, and `verify` called the install whole.
The other way round, a rollback of two steps displaced changed settings if the releases had been promoted, and so named no ancestors.

**Cause.** The latest release that an install had had counted as earlier than itself. And each step forward forgot the releases before the last.

**Fix.** A rollback is to a release strictly before the latest. The installed release's marks protect nothing on the way to a later one.

**Tests.** `a_release_that_drops_the_mark_gets_its_file_also_after_a_rollback`, `a_beta_that_was_tried_gets_its_file_at_its_launch`, `a_release_that_was_taken_back_gets_its_file_after_a_hotfix`.

**Cost.** None.

**Tried, and undone.** Each step forward kept the releases that the install had had before. A tester showed that a beta which was tried once then counted as earlier, so its launch left a wrong file.
The install sees the same in both cases, so the rollback of two steps still displaces (`the_players_settings_outlast_a_rollback_over_releases_that_name_no_ancestor`).

**What is left.** An install that never had the earlier release cannot know it, if no list names it (`the_players_settings_outlast_a_rollback_to_an_unlisted_release_that_they_never_had`).
The order of the catalogue would not do. Signing again changes it, and a hotfix is often published after the next release. Taking a step forward for a rollback leaves a wrong file, which is worse than displacing one.

Found by: a tester of the clients.
