# Links made two folders of an install one

**How it showed.** A player linked one language's folder to another's by its whole path. `update` and `verify` exited 0, and each left one of the two wrong.
A link that was made before its part was added was displaced, and a `once` file behind a displaced link was never written.

**Cause.** Any absolute link at a recorded folder was followed, and no other. Whether a `once` file was there was asked through every link.

**Fix.** `links.rs` decides once for all steps. A link is not followed if its folder is also reached by another path of the install. One at a new folder is followed if its target
holds nothing but the game's. Following every such link would let a hostile release write wherever a player has a link. A first try counted any file
that a release had marked `once` as the game's, which opened that hole, and the third test caught it.

Two folders that a bind mount has made one are refused.

**Tests.** `releases/links.rs`, `settings_behind_a_link_that_is_displaced_are_written`.

**Cost.** One more look at each folder.

Found by: a tester of installs.
