# An old command spoiled the operator's folder, and an old origin became a witness

Found by a tester of upgrades.

**How it showed.** After `overlay seat`, one `overlay expel` of 0.4 made today's `overlay sync` fail too. And `overlay seat` passed beside an origin of 0.4, which the next sync made a witness.

**Cause.** A new seating was upgraded only if the last that was signed was. The switch asked only the witnessing origins for their versions.

**Fix.** The seating in force counts too, and every origin is asked. One that is down and no witness is still passed over.

**Tests.** `a_seating_that_a_command_of_0_4_has_signed_does_not_spoil_the_folder` and `the_switch_to_seats_waits_for_an_old_origin_that_is_no_witness`.

**Cost.** None.
