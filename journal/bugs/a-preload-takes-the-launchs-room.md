# A preload can take the launch's room

**Found by** a tester of clients, and by a sweep of free space that followed. Both faults are open, and no fix has been tried.

**A further part.** Without the secret, `--with` preloads the whole release. If that fits, but not beside the part itself, the launch deletes it and downloads the part again
(`a_secret_preload_of_a_further_part_leaves_room_for_the_launch`). Only the secret tells which blocks could go.

**The last pages.** An update counts the room of its files, and not that of its record. If the files just fit, the preload stays, and the commit fails for want of room, also when it is run again
(`a_preload_makes_way_for_the_last_pages_of_an_update`). For a game of one file, that takes 4 to 8 KiB more free space than the file needs. Freeing a little more mends it.
