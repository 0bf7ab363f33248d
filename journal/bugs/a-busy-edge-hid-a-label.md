# A busy edge hid a game's label

**How it showed.** If edges were busy for 5 s, another game on the same engine replaced the install unasked.

**Cause.** The label was looked up as a delta is, which counts as absent after that time, or on one edge's word. So was the list of releases that a publisher vouches for,
without which a `once` file is displaced after a change of keys.

**Fix.** Where an absence makes the update replace more, it is asked again as any other name is. A first install and a game with no label on its own channel do not pay for that.

Also, `--replace` left the former game's channels in the record if the two were alike. An update from one of those then deleted the new game with no copy. They are now forgotten.

**Tests.** `an_edge_that_is_too_busy_to_show_a_label_lets_no_other_game_in`, `the_channel_of_a_game_that_was_replaced_deletes_its_successor_no_more`.
