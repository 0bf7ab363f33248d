# A full origin group stopped every publisher's changes

Found by a tester of quorums. It is only partly fixed.

**How it showed.** One group filled up, and publishing went on in another. The catalogue then used up the first group's reserve. No change was acknowledged any more, while `status` said that all was well with the witnesses.

**Cause.** That group had three of the four witnessing origins, and a witness must store each change.

**Fix.** A group has [at most two witnesses](minority-of-all-origins.md). One that cannot store tells the others, so `status` says when no change can be acknowledged.

**Tests.** `changes_go_on_while_the_first_of_two_groups_is_down`, `status_says_that_witnesses_which_cannot_store_acknowledge_nothing`.

**Later.** Origins with no room at all still stopped changes if they were most of the witnessing ones, and erased nothing. Now a witness sets 512 KiB aside,
frees what one write needs, and takes it back at once. An origin sets 4 MiB of its reserve aside, and frees that when the operator purges.
Room that was freed whenever the disk ran short would only have gone to the catalogue
(`channels_move_while_the_disks_of_the_only_group_are_full`, `a_purge_frees_a_disk_that_is_wholly_full`).

**Left.** The catalogue still eats the reserve. An origin must store every entry up to a purge before it erases, so one that is further behind than
its 4 MiB hold needs room from the operator. So may one that restarts on a full disk, since the spare files have no names.
