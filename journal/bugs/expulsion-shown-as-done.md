# An expulsion that timed out was shown as done

**Showed:** the node kept its lease, while `status` left it out and `apply` said that the overlay matched.

**Cause:** the folder keeps the record, so that its serial is not used twice, and both commands went by the highest serial.

**Fix:** `apply` compares the folder with the registry's table, and lists what is unsent as steps. `status` and `watch` go on
listing a node while the edges prove it admitted, and `status --check` fails. Only the latest answer counts: at first an
old one stood, so a watcher that had lost its edges listed an expelled node for good.

**Test:** `an_expulsion_that_timed_out_is_shown_until_it_is_delivered`, and
`a_watcher_that_reaches_no_edge_takes_an_expulsion_from_its_folder`.

**Cost:** one read of the tables for each change, and 6 s more before a time-out.

Found by: the audit of 0.3.0.
