# Programs that were starting held a pack open

**How it showed.** `an_update_mends_rot_in_a_pack_that_it_changes_though_the_times_show_nothing` failed once. The install was right,
but the pack had been replaced, not patched in place.

**Cause.** The test calls the library, in a process whose other tests start programs. Until it executes, each of those has a copy of every
descriptor. The kernel then refuses the lease on the pack, and the installer rightly takes the safe way.

Forty threads that each delayed a program's start by 50 ms gave the same failure at once. They also failed
`packs_take_turns_though_a_scanner_has_one_open_for_a_moment`, with a full disk: an open file's room is not freed.

**Fix.** Both tests run in a process of their own, with the same assertions, and then pass beside those threads. The installer is unchanged.
A launcher that starts programs during an update can meet both cases, and the second is a known issue.

Found by: the full test run.
