# A bad catalogue hung the follower, or said `ok`

**How it showed.** An edge whose catalogue rotted while players asked for the rotten names spun for good. One whose reads failed
with EIO, or hung, served nothing new and said `ok`.

**Causes and fixes.**

- Emptying the catalogue cleared its mark of damage, and a read that was under way set it again. An empty catalogue is never
  emptied again, so the mark stayed. A follower now replaces the catalogue, and late reads mark only the old one.
- Only a mismatch or a short file counted as damage. EIO now does, as do the checksum errors of ext4 and XFS. A lack of
  descriptors or a bad request does not, since a replica exits on damage.
- A read had no time-out. After 8 s its asker is refused, as is whoever has queued for that long, and the node is unhealthy
  until the read returns. Names that are in memory are still served.
- Once a small catalogue could be fetched again in milliseconds, an edge whose every read failed said `ok` in 237 of 240 probes.
  Damage that is found twice in a minute now makes a node unhealthy.

**Tests.** `an_edge_whose_catalogue_is_damaged_again_and_again_says_so` in `tests/cluster/relay_disks.rs`,
`reads_that_meet_the_damage_while_it_is_being_mended_do_not_stop_that` in `follower/tests/following/damage.rs`,
`a_read_that_the_disk_fails_is_damage` in `catalogue/tests/rot.rs`, and `a_read_that_hangs_is_reported_and_keeps_nobody_waiting`
in `relay/src/directory/lookups.rs`.

**Cost.** One EIO makes a relay fetch its catalogue again, and a replica exit.

Found by: the audit of 0.3.0.
