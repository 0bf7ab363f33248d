# Many live playlists of one publisher

## The problem

With replicas 75 ms apart, 40 playlists of one publisher lagged by 7 s, and the goal is 400 within 2 s. The leader vetted each move alone in its publisher's line,
and held that place until the move was committed. That allowed seven moves a second. Each version also took a look at the channel, two commits and a move.

## The changes

1. **One change for a version.** It binds the pieces and the playlist, and moves the channel from the version before. It leaves the entries and facts of the three that it replaces.
   A follower knows where it left its channel, so it needs no look. After any refusal it takes the single steps, which tell why, and which an older registry understands.
2. **Moves between files go side by side.** Their verdicts depend on no commit. A move that concerns a release still goes alone.

| Option | Why not |
|---|---|
| Lock only the channel, and keep three changes | A key has 16 turns at the registry, and a look or a move holds one for its round trips. That is about 45 versions a second |
| Give up a turn while waiting for round trips | The seats' work for one key would then have no bound |
| Let the log's window of 64 KiB grow to what has passed in the last second | Built, and taken out, since it gained nothing |
| One change for all of a stream's qualities | They end at different moments, so each would wait for the slowest |

## Figures

`lab replays live --streams N --qualities 4 --piece-bytes 20000 --round-trip 75` has the encoders, each replica, each origin and the core 75 ms apart. The time runs from a piece's end until an edge lists it.

| Playlists | Median | p99 | Runs |
|---|--:|--:|---|
| 200 | 1.19 s | 1.39 s | 1 |
| 400 | 1.36 to 1.44 s | 3.16 to 3.50 s | 3. **The goal is missed** |
| 400, with the wider window, beside each of those runs | 1.34 to 1.53 s | 2.67 to 3.69 s | 3 |
| 400, with a round's few rows counted by their lengths and not limited to 64 | 1.42 s | 2.53 s | 1. Not kept |

Each run had ten pieces of each playlist. Those of the first and the last row had seven cores, and the others sixteen, so processors are not the limit.

The whole tail is the first timed piece, and the wait behind it. The longest for each piece of one run was 3.7, 3.3, 2.7, 2.1, 1.5, 1.6, 1.4, 1.6, 1.6 and 1.4 s. A playlist publishes one version at a time, so it
makes up only 0.6 s with each. From the sixth piece on, none took over 1.85 s in any of the six runs. Why the first is 2 s late has not been measured. The suspect is that all playlists open links at once
after waiting for the last to begin, and that a listener takes 200 strangers' handshakes a second.

Beginning 400 playlists at the same moment takes about 30 s, since each first version takes the single steps.
