# A second `key undo` kept a thief's move

**Showed:** an undo that began too late put a channel back to where the thief had moved it earlier. One with the right start exited 0, and left it there.
Retires and expiries had the same fault.

**Cause:** any act of a valid key settled a name, and the first undo's was one.

**Fix:** a trail keeps the states that the thief made. While valid keys have chosen only among those, the undo exits 1 and shows how the thief found it.
It does not move it unasked: an owner who rolls back by hand, to a release that they had shipped with the stolen key, leaves the same log.

**Tests:** `what_a_late_undo_put_back_to_the_thiefs_is_not_taken_for_the_owners_choice`.

**Cost:** such a rollback by hand needs `--keep`.

Found by: a tester of keys and rights.
