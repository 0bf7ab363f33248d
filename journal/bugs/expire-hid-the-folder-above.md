# `expire` said that a folder had no expiry while one above it did

**How it showed.** With an expiry on `replays`, `expire replays/finals --never` exited 0 and said that no folder there had one. The finals
were then retired, and deleted after their hold.

**Cause.** The command listed only the expiries at or under the folder, and removing one that is not there succeeded.

**Fix.** It also lists those above. `--never` inside another expiry is refused if the folder has none of its own, and otherwise warns.
Both name the way to keep the names, which is a longer expiry.

**Test.** `a_folder_inside_an_expiry_is_not_said_to_have_none`.

**Cost.** A repeat of such a removal exits 1.

Found by: a review of the publisher's commands.
