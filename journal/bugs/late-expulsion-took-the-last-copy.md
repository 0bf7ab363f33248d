# After a restore, `overlay sync` expelled the only origins that had a publish

**How it showed.** A group's origins were replaced after a backup, and the old ones left running. A restore admitted them again, and a publish was
acknowledged on their receipts. `overlay sync` then expelled them all and exited 0, and the name had no bytes.

**Cause.** An expulsion was checked only when it was signed. `sync`, `apply`, `submit` and a repeated `expel` sent it again unseen.

**Fix.** They send origins' expulsions last, so that their successors are admitted and can copy. One that is not in force is then checked as
`expel` checks it, against the origins that stay. If it fails, it is held back, and the command exits 5. `submit` sends no earlier
record of such an origin: at first it did, and so could admit a stolen one whose expulsion it then held back. Then it sent none at all, which left a
replaced key in force. An origin that is admitted anyway now gets them (`an_origin_whose_expulsion_is_held_back_still_loses_its_replaced_key`).

Having an expelled origin refuse uploads for good would not do, since it may never hear of its expulsion.

**Tests.** `an_expulsion_that_is_delivered_late_does_not_take_the_last_copy`, `a_stolen_origins_expulsion_is_submitted_by_force`,
`no_origin_is_admitted_by_an_old_file_if_a_later_one_expels_it`.

**Cost.** Up to 10 s for each such origin. A file does not say why its origin was expelled, so `submit` takes `--force` for a stolen one, and where
it cannot read the others' metrics.

**A lost rotation.** If the restore had also lost such an origin's rotation, the registry admitted its old key meanwhile, and cores did not fetch from it. A new record between the two
has no serial left. So the folder keeps the record that an expulsion replaces, and `sync` sends that.

Found by: a tester of the operator's tools.
