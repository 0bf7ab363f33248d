# Packs that take turns can stay half done

**How it shows.** An old pack is opened or snapshotted just as it is deleted, so its room is not freed. Neither the next pack nor the way back then fits.

**Still open.** Only the deletion shows whether it frees room, and going back needs that same room. Two cures were weighed, and neither was built:

| Cure | Why not |
|---|---|
| Truncate the old file as well | A program that has mapped it would crash, and a snapshot keeps the blocks all the same |
| Never build packs in turn | Every update on such a disk is refused, for a fault that a rerun mends once there is room |

**Test.** `packs_that_take_turns_are_not_left_mixed_if_an_old_ones_room_is_not_freed` is expected to fail.

Found by: a review of the documents.
