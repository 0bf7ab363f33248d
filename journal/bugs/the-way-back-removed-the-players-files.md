# The way back from a failed update removed the player's files

**How it showed.** The game ran during an update that then failed. A save in a new folder went into the stage with that folder, and the next
update deleted it. A file at a path that the release had dropped was overwritten. On a full disk, an edit of a new file was lost.
After a power cut, `installed` named the old release while the files on a second disk were the new one's.

**Cause.** The way back reversed each rename without looking. One pass before it copied edited files, and ignored a failure. It synced nothing.
Nor did the rerun of a killed update sync what that had renamed.

**Fix.** Each change now remembers what it placed. `way_back.rs` removes a thing only if it is still that, and displaces whatever else is in the way,
by the same `Site::vacate` as the way forward. A new folder is taken apart file by file, and stays if it holds anything. A step that fails stops no other.
Folders are synced before the record says that the install is whole.

**Tests.** `releases/way_back.rs`. Its seeded test fails each rename in turn, also fails or kills the way back, and has the game write between any two renames.

**Cost.** Taking back a new folder takes a rename and a read for each file. An edit that cannot be displaced leaves the update half done.
A write between the look at a file and its rename, microseconds apart, is still not seen, nor one through a handle to a file that has been replaced.

Found by: a tester of installs, a review, and a tester of the clients.
