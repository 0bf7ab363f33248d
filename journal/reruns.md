# What a rerun of a publish may undo

## The problem

Build systems run a job again without asking, and the manual called that always safe. It was not, in two ways, both seen on real processes:

- With `--if-at A`, a rerun after a rollback to A moved the channel forward again, and exited 0.
- A rerun served a build again that `retire --now` had deleted. It did so even when it then left the channel alone and exited 1.

The rule that did work rested on guesses. A start was a move of a channel that does not exist, and said only when it came. So a
move between the first look at the channel and that entry needed a second entry, and an overtaken run needed a third. A run with no
start was dated by the oldest name under the release that had the path of one of its files.

## The rule for the channel

A start is now a [fact](formats-0.4.md) that says where the channel was, and by which move. A rerun compares that with what it sees, so
the two further entries and the search of names are gone. The decision is one pure function with a table of cases, in `publisher/src/channel/rerun.rs`.

| Option for `--if-at` | Why not |
|---|---|
| It overrides every earlier run, as before | That is the bug: the job's own line names the place that a rollback returns to |
| It overrides nothing | A build that went to `beta` on Monday could then not be promoted by `publish` once `stable` had moved |
| **It overrides, unless an earlier run for this channel began at the same place, or the channel has had the release** | Chosen. The second test also covers the finished runs of 0.3.1, which logged no start with this option |

## The rule for deleted names

| Option | Why not |
|---|---|
| Refuse only when the channel's move would be refused | A job with no channel would still serve a leaked build again |
| Refuse only what the operator purged | Built first. But a plain retire is all that a publisher without the root key can do about a leak, and a rerun undid it with exit 0 |
| Refuse every retired name in a commit | A long publish could not bind files again that expired while it was uploaded |
| **Refuse what the operator purged, and a publish whose own name is retired, unless `--revive` is given** | Chosen |

The catalogue shows a purge of a held name just as it shows the end of a hold. So the end of a hold now logs a fact, and every other
deletion counts as a purge. Holds that ended before the upgrade have no fact, and need `--revive` too, which errs towards not serving.

The publisher asks before it uploads, so that origins are not sent the bytes again, and the commit's rule checks once more. Commands of
0.3.1 cannot give the option, so they can bring back no name. At first a commit with no statement could, since the rule looked only at the
stated name. Now a retired name comes back only as a file of the stated name, or of a release in the same commit.

## Many runs of one name

A retire reads the facts under a name while nothing else is applied, and only the history's quota bounded them. A rerun saw the first
512, so a thief could hide the owner's. Valid keys can now log 512 starts and 8,192 commits under a name, and a rerun sees them all.
The facts of a revoked key do not count, or a thief could use a name up for good.

## What it costs

A publish with `--if-at` now logs its start too: one more change, made while the build is checked. A commit makes one more look-up in the index for each name.

Neither that nor the records show in processor time. These are release builds on a busy machine, with the clusters of `up` taking turns: the median and range of five rounds, in ms.

| Publish | Command, 0.3.1 | Command, with records | Three replicas, 0.3.1 | Three replicas, with records |
|---|--:|--:|--:|--:|
| One file of 1 kB | 64 (57-66) | 61 (60-62) | 25 (24-27) | 24 (22-27) |
| 5,000 such files | 1,151 (1,016-1,575) | 1,051 (1,015-1,502) | 630 (380-820) | 630 (350-750) |

## History for live video

Each playlist took 159 bytes of history for good: its start and its move. Both are now given back when the name that they point to is
gone, as its own entries are. The index files moves by their target for that. A stream that has ended still keeps its channel and its
last playlist until someone deletes the channel. An expiry that deleted channels would also take a `latest` that is meant to stay.

## A publish that dies

Files are served from their commit on, and relays of 0.3.1 know no entry that waits for a later one. Binding everything in one change
would hold up revocations for as long as a million names take. What is left is only files that the user had asked to make public, after
all of their bytes were stored, and only from a publish of more than one commit. So this stays. The record now marks them as leftovers, and an interrupted command says so.
