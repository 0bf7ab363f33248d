# A name is bound only on a sign

## The problem

A name keeps its first content. `publish --each` and `publish --follow` bind names to files that another program writes, and both guessed.

| Command | The guess | What it lost, on real processes |
|---|---|---|
| `--each` | A file that is closed and 2 s old is finished | A server appended 100 kB every 3 s. Edges served 100 of 500 kB for good |
| `--follow` | A playlist that is under a minute old, and rests for two pieces, is this stream's | The match's video began 10 s after the command. A rehearsal got its names, with exit 0 |

Each guess had been patched before, with a search for mappings, an age, and a search of other streams for the same video.

## `--each`: one rest for every file

| Option | Result |
|---|---|
| Refuse to run without the user's word | [Built earlier](../experiments/stated-completeness/README.md). Every script stops |
| A rest of 10 to 30 s | It would pass the report's writer. A server that writes once a round pauses for minutes |
| Take a rename that inotify reports as the end | Not built. `rsync`, and any program that saves atomically, renames a new version into place each time, so the first would be bound |
| Take an inode's time that is later than the write's as a rename | Not built. `chmod`, `chown` and a new link do that too |
| **The rest of ten minutes that unseen writers already had, for all** | Taken. `--unchanged-for 0` already meant "files get their names when they are complete" |

A single run waits for the closed files that it finds, as it did for 2 s. Leaving them to a later run would make a script that publishes once, and
then deletes its folder, lose them with exit 0. A file that is deleted during its rest counts as a bad one. A follower does not open a resting file again until it is due.

The cost is that a studio which renames its replays must add the option, or have them ten minutes late. The command says so when it first waits.
A writer that pauses for longer than the option allows still loses the rest of its file. No rule can tell that from the end.

## `--follow`: only a write

A playlist that is there at the start begins a new stream once its length or its time of writing changes. A new mode or owner does not count, since
containers often set those on their folders as they start. A stream that has names already goes on at once, because other bytes under those are refused.

No wait is safe here: a match can begin any time after the command. So a recording needs `--as-found`. The search of other streams and both
constants of time are gone.

At first a quality's playlist was compared with how it looked when the top one listed it. A review showed that a fast encoder has finished it by then, in a folder that was
empty at the start. So the folder is searched once, at the start. The top playlist is also watched while its qualities are awaited, since a leftover may list one too many.
