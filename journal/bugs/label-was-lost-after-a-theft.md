# A release that followed a thief's lost its label

**How it showed.** The studio revoked a stolen key, and published its fix to the channel. That release and all later ones had no `--game` label.

**Cause.** Only the channel's present release was asked, and a label under a revoked key does not count.

**Fix.** A release under a revoked key is passed over for the one that the channel had before, unless the signing record has it. A label that the record has counts under any key.

**Test.** `a_release_that_follows_a_thiefs_keeps_its_games_label`.

**Cost.** A round trip for a publish to a channel with no `--game`.

**Another game's label.** If the thief had moved the channel to another of the studio's games, a release inherited that one's label. One key made every move, and only the owner
knows when the theft began, so either label may be wrong. Such a publish now exits 1 and asks for `--game`
(`a_release_keeps_its_label_though_a_thief_had_moved_its_channel_to_another_game`). A label that the studio itself published to the channel is not in doubt.

Found by: a review.
