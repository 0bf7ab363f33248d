# A thief had the owner's expiry retire a folder that was kept

**How it showed.** A thief removed or shortened the long expiry of `replays/finals`. The owner's expiry on `replays` then retired the finals.
`key undo` exited 0 and left them, and origins deleted them after the hold.

**Cause.** Those retires counted as the owner's, since an expiry acted on every folder inside it that had no longer one.

**Fix.** Only the nearest expiry acts on a name, so the retires that follow from a shortened one are the thief's, and are undone. The leader
refuses a publisher's key the removal of an expiry if another valid key's, or the root key's, would take over. Logging such changes was the other
way, but `key undo` could not tell an expiry's retires from those that the owner meant.

**Test.** `a_thief_cannot_have_the_owners_expiry_retire_a_folder_that_is_kept`. The removal is refused also if the folder has no expiry yet, since it may
get one before the change is logged (`a_key_cannot_remove_an_expiry_inside_anothers_even_before_it_is_set`).

**Cost.** A shorter expiry whose key is revoked now keeps its folder too, until it is set again or removed. Such a removal may take the root key.

Found by: a tester of the operator's tools.
