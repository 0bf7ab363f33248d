# Many live playlists of one publisher

## The problem

With replicas 75 ms apart, 40 playlists of one publisher lagged by 7 s, and the goal is 400 within 2 s. The leader vetted each move alone in its publisher's line,
and held that place until the move was committed. That allowed seven moves a second. Each version also took a look at the channel, two commits and a move.

## The changes

1. **One change for a version.** It binds the pieces and the playlist, and moves the channel from the version before. It leaves the entries and facts of the three that it replaces.
   A follower knows where it left its channel, so it needs no look. After any refusal it takes the single steps, which tell why, and which an older registry understands.
2. **Moves between files go side by side.** Their verdicts depend on no commit. A move that concerns a release still goes alone.
3. **The log's window follows the paths.** Short changes shared 64 KiB until the furthest voter had them, which is sized for 400 ms with loss. It now grows to what has passed in the last second, up to 256 KiB.

| Option | Why not |
|---|---|
| Lock only the channel, and keep three changes | A key has 16 turns at the registry, and a look or a move holds one for its round trips. That is about 45 versions a second |
| Give up a turn while waiting for round trips | The seats' work for one key would then have no bound |
| One change for all of a stream's qualities | They end at different moments, so each would wait for the slowest |

## Figures

`lab replays live --streams N --qualities 4 --piece-bytes 20000 --round-trip 75` has the encoders, each replica, each origin and the core 75 ms apart. The time runs from a piece's end until an edge lists it.

| Playlists | Median | p99 | Runs |
|---|--:|--:|---|
| 200 | 1.19 s | 1.39 s | 1 |
| 400 | 1.42 s | 2.67 s | 1. **The goal is missed** |
| 400, without change 3 | 1.39 s | 2.52 s | 1 |
| 400, with a round's few rows counted by their lengths and not limited to 64 | 1.42 s | 2.53 s | 1. Not kept |

Each run had ten pieces of each playlist, and seven cores for all of its processes, beside other runs on the benchmark machine. So change 3 shows no gain, and the cause of the tail
is not known. The suspects are those seven cores, and the limit of 512 links for one key, which was reached at origins and replicas in an earlier run.

Beginning 400 playlists at the same moment takes about 30 s, since each first version takes the single steps.
