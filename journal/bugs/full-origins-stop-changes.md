# A full origin group stopped every publisher's changes

Found by a tester of quorums. It is only partly fixed.

**How it showed.** One group filled up, and publishing went on in another. The catalogue then used up the first group's reserve. No change was acknowledged any more, while `status` said that all was well with the witnesses.

**Cause.** That group had three of the four witnessing origins, and a witness must store each change.

**Fix.** A group has [at most two witnesses](minority-of-all-origins.md). One that cannot store tells the others, so `status` says when no change can be acknowledged.

**Tests.** `changes_go_on_while_the_first_of_two_groups_is_down`, `status_says_that_witnesses_which_cannot_store_acknowledge_nothing`.

**Left.** The catalogue still eats the reserve. Origins with no room at all then erase nothing, and stop changes if they are most of the witnessing ones
(`channels_move_while_the_disks_of_the_only_group_are_full`).
