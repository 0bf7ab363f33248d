# The last match was published as the next

Overtaken by [A name is bound only on a sign](../signs-of-the-end.md).

**How it showed.** The guide's commands, run for a second match, bound the first one's pieces under the new name and exited 0.

**Cause.** ffmpeg leaves the old playlist until its first piece is whole, and the command took whatever was there.

**Fix.** A playlist that is there at the start, and continues nothing in the stream's folder, is watched for the time of two
pieces. If it is old, or another stream has its video, it must change. The guide uses a new folder for each match.

**Test.** `the_last_matchs_playlist_is_not_published_as_the_next_match`,
`an_old_playlist_is_taken_only_by_the_stream_that_it_continues`.

**Cost.** A command that starts after its encoder publishes up to one piece later. An old recording must be touched.

**What failed, and what is left.** Refusing every playlist that does not change would refuse a short clip that has just ended.
Comparing by the playlist's last name took two equal qualities of one stream for two streams. A rehearsal that was never published
and ended within the minute still passes, if the new encoder writes nothing for the time of two pieces.

At first a leftover whose whole addresses led to the last match passed, since it listed no piece of the new one
(`a_leftover_that_has_the_last_matchs_addresses_begins_no_stream`).

Found by: testers of a studio's week and of outside standards.
