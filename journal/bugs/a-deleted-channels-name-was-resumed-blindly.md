# A deleted channel's name is resumed blindly

**How it showed.** A download began through a channel. The channel was deleted, and a file was published under its name. `curl -C -` and `wget -c`
appended the new bytes to the old, and exited 0. So they did for a file of a release that took the name.

**Cause.** An edge refuses such a resume only through a channel that exists, or for a name that the catalogue has freed.

**Fix.** None yet, and none was tried. An edge would have to know of every deleted channel, also after a compaction and from an empty disk, as it does of
freeings. It would also have to look for each folder of a name among them. That needs a change to what the registry keeps.

**Test.** The expected failure `a_name_that_takes_a_deleted_channels_place_is_not_resumed_blindly`.

**Cost.** None.

Found by: a tester of networks.
