# A late follower took the playlist back

**Found by** a review of `publish --follow`, and reproduced on real processes.

**How it showed.** A follower froze between reading a playlist and moving its channel. A second one published the
stream's end and exited 0. The first woke, and moved the channel to its older version, so viewers saw a stream that
had ended begin to run again. It mended that a moment later, unless it was killed first.

**Cause.** After a conflict, a follower moved the channel from any version of the same stream. Versions are named by
their hashes, so nothing said which was the later one.

**Fix.** A follower sees the channel, then reads the file, and moves the channel only from where it saw it. After a
conflict it reads the file again. Whoever moved the channel before the sighting had read the file earlier, so the
channel follows the file's own order.

**Test.** `a_follower_that_was_frozen_takes_no_playlist_back`.

**Cost.** One more local read before a stream's first version. Of two followers, the loser of a race repeats its look-ups.

**Not covered.** A follower that is started on an old *copy* of the folder publishes what that copy says.
