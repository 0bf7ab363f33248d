# Channels within their quotas wedged the overlay

Found by a tester of limits.

**How it showed.** Sixteen publishers filled their quotas of channels with long names. The tables then did not fit a frame, so a restarted edge served nothing and no command could delete one. With short names, they left other publishers no channel.

**Cause.** The table was bounded in rows alone, and sixteen quotas are all of its rows.

**Fix.** The names of channels and their targets take 12 MiB at most. Half of that, and a quarter of the rows, is kept for publishers with up to 64 channels.

**Test.** `sixteen_full_quotas_fit_a_frame_and_leave_room_for_other_publishers`.

**Cost.** A large publisher can be refused below its own quota, also for a move to a longer name. From 3,072 channels on, such changes read the whole table. An overlay that is wedged already is not mended.
