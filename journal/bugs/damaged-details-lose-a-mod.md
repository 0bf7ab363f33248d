# With `install.details` damaged, a rollback deleted the player's mod

**How it showed.** A release bundled a mod as a program. The file of details was emptied, and going back left no copy.

**Cause.** A damaged file counted as none, so the install was judged by its times, as one of 0.3.0 is. Our own `chmod` had changed those.

**Fix.** With damaged details, every file counts as adopted.

**Test.** `a_mod_outlives_the_rollback_though_the_list_of_adopted_files_is_damaged`.

**Cost.** In such an install each file is displaced once, when a release first changes it.

Found by: a tester of the clients.
