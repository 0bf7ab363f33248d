# A folder from a backup began an era without a replica

Found by a review.

**How it showed.** A replica was added after the operator's folder had been backed up. A restore from that folder left it out, both as a seat and as a
former witness, so later changes were not made safe against it. An expelled replica, or an old key, got its seat back in the same way.

**Cause.** Only a running registry refused such a folder's seating.

**Fix.** Before it signs an era, the command asks the origins for their seatings, which the root key has signed. It refuses if the latest names a replica or
witness that the folder lacks or has another key for, or omits a replica. The new seating follows on from that one, so its witnesses are listed as former ones,
and a missed era is passed. `--missed ID` goes on without a record that is lost, since a disaster must not be a dead end. `overlay stopped` takes such an id.

A tester then found that it missed the expulsion of a witnessing origin, a drain, and every change once the folder had signed seats for new hosts.
So it also refuses if the folder still gives a place to a key that had one earlier, and has none in the latest seating
(`a_missed_change_of_a_witness_stops_an_era_also_on_new_hosts`). A seating does not say why an origin left, so one that only lost its place needs `--missed`.

**Tests.** `a_folder_from_a_backup_begins_no_era_without_a_replica_that_it_lacks`, the tests beside it, and
`a_folder_that_has_missed_a_restore_learns_the_era_from_an_origin`.

**Cost.** A request of level 4 to origins. A restore waits up to 10 s for one that is silent.

**Left.** With the root key offline, or no origin that answers, the command only warns (`nor_does_one_that_reaches_no_origin_begin_an_era_without_it`).
To refuse then would stop every rehearsal and every restore from nothing.
No seating shows a change of an origin that is no witness.
