# A disk that had filled up refused an update that fits

**Showed:** with no free block left, every `update` failed, although the stage held files of a release that had been replaced since, or a
preload could have given way. With no free inode, it said that the disk does not allow one of the release's names, and the C library
gave `ERROR`, not `DISK_FULL`.

**Cause:** the manifest is stored, and names are tried, before the step that deletes unwanted staged files and weighs the room. Any
failure of a trial was taken for a refusal of the name or link.

**Fix:** if those first writes find the disk full, that step runs at once and they are repeated. A trial that fails for lack of room is a
disk's error like any other.

**Tests:** `a_disk_that_has_filled_up_takes_an_update_that_fits_in_place_of_earlier_downloads`, and
`a_disk_that_has_no_room_for_more_files_is_not_blamed_on_their_names`.

**Cost:** none.

Found by: a tester of the clients, as a lead.
