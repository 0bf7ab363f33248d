# One row for each path of an install

## The problem

Whose a path was lived in five parallel sets (`ours`, `edited`, `adopted`, `written` and a flag for a damaged record), which were
spread over two files so that 0.3.0 could still write one. Four more files held channels, signers and the mark of a download, each with
its own order of writing and undoing. Seven notes in [bugs/](bugs) are of a file lost between those sets, and every one needed a cluster to show.

## The record and the plan

`.ridgeline/record` now holds all of it, so one write begins a commit and one takes it back. A row has what was placed and by whom (an update, the
player, or unknown), what an unfinished commit meant to put there, and a field for an optional part. `Changes::plan` maps the rows, what is on the
disk and the wanted manifest to actions, and gives each thing that is in the way one of three fates: delete, keep the difference, or displace.
The commit only checks that the thing is still what was seen.

A model runs 500 seeds of 30 steps, with a player, kills between any two changes and lost owners, in about a second. It knows who wrote each thing,
and fails if one of the player's is deleted. It leaves out a player who writes the very bytes that the row has, which nothing could tell from no change.
It does not model disks that take two spellings for one path: the cluster tests do.

| Option for the file | Why it lost or won |
|---|---|
| Format 2 under the old name | A launcher of 0.3.1 refuses it. One that ships inside the game, and comes back with a rollback, could then never update again |
| A new name, and the old files deleted | Chosen. An old launcher takes the record for damaged, which is safe. If `install` exists, an old launcher wrote it last, and it is read again |

## Files whose owner is unknown

0.3.0 recorded a bundled mod like any shipped file, so any file that it installed may be the player's.

| Option | Cost |
|---|---|
| Guess by the file's times | Loses a mod that was moved into place. It stays only to give a likely mod a plain copy |
| Keep each replaced file whole ([the patch](../experiments/keep-every-old-file)) | Up to a second game for every such player |
| One reverse patch against the new file | Useless once that file is patched again, unless a chain of them is kept and replayed. Not built |
| Keep the file's list of chunks, and the chunks that the release lacks | Chosen |

The first guess was that this costs one patch, once. It does not: the list leans on the installed release, so every later update must store the
listed chunks that it takes away. The store therefore grows by each patch that touches old bytes, up to the old files' size when the game is
replaced. In the test, each removal of 256 KiB from a pack of 16 MiB keeps under 342 KiB. Chunks are stored plain, so a program
whose every chunk changes costs its size, where its patch is far smaller. Compressing them was not tried. Each update that changes a file also reads the lists, about 0.15% of those files.

A killed commit can leave a moved chunk only in a staged file, which an update to another release deletes. So that update first stores such chunks.
A chunk that the player damages or deletes comes back with `verify`, but is lost if the next release has dropped it first. `restore` checks the digest, so it then fails, and never gives other bytes.

## Which game an install is

The old rule passed any release of the same publisher that kept the paths of most programs, or half of the bytes. Two games on one engine do both, so a mistyped
channel deleted the game. A beta on a fresh channel and such a second game are the same to any rule that looks at content, so one of the two had to change.

| Option | Why it lost or won |
|---|---|
| A label in the manifest | Launchers of 0.3.1 refuse a manifest with more fields |
| The publisher's name as the default label | All of a studio's games are then one, as before |
| Keep the guess where no label is given | The loss stays the default |
| A label in `RELEASE/.ridgeline/game`, and without one only the list of predecessors | Built first. It refused every beta that an earlier version had published on a fresh channel, and a player cannot give a launcher a flag. It also let in a sequel that had a delta from the game, which the guess refuses |
| That label, and without one the guess, which then deletes nothing unless the two share a predecessor | Chosen. Old launchers never ask for the file |

The binding's digest stands for the label, so an update to a new release costs one more look-up, beside the manifest's. A change of channel costs a few for each followed channel.
The price is room: a player who joins a beta that has neither `--game` nor `--delta-from` keeps the files that differ, like those whose owner is unknown.

## As root

The first version gave the owner whatever was root's in the install's own folders when a call ended. A killed call left staged files that the owner could not write,
and the owner could be given any file of root's that they were able to move there. The second gave each thing away as it was made, through its handle.

The owner could also link a folder, or `.ridgeline`, to any place, or write rows such as `/etc` into the record, and root then replaced or deleted files there.

| Option | Why it lost or won |
|---|---|
| The command becomes the owner, and the library refuses | Chosen, after it was first passed over. The kernel ends every such trick, and nothing is given away. But a launcher that runs as root is refused in a user's folder, and an install that root made there with 0.3.1 needs a `chown` |
| Open every path from a folder's handle, and follow no link | Players do link folders to other disks, so [the experiment](../experiments/guarded-links/README.md) judged each link. It changed every call on the disk, and had two ways round it |
| `setfsuid` on the library's threads | Not built. The work runs on the host's tokio and rayon pools, and a thread that they start meanwhile would inherit the identity for good |
| Follow a link only to a folder of whoever may have made it, and drop rows that leave the install | Built first, and the rows are still dropped. It did not stop an owner who swaps a folder while the call runs |

The owner is whoever owns any folder or link on the way, since the owner of `/home/ann` can replace a folder of root's in it.
Their groups come from their account, because a plain `chown` leaves a folder in root's group. Owners that a user namespace does not map are ignored: under `unshare -r`, even `/` has one.

Modes are not judged. Refusing every folder that others may write would refuse root on a disk that is mounted with mode 777, and in a container's scratch volume.
So a user whom root lets write in its own install can still misdirect it.

## In a container

overlayfs copies a file of the image before it links or renames it, so keeping the old pack for undoing doubled the room. Now a long file is kept open, and undoing copies it back.
Doing that for every file was wrong: one that is already in the writable layer can be linked for nothing, and its copy did not fit. Nothing tells the layers apart, so
where a copy would not fit, a link is tried first. For a file of the image that fills the disk for a moment, and fails.

## Behind a scanner

A scanner that holds each response made a slow answer look like a silent edge. The game had 3.2 MB, and each response was 2 s late. Each row is one run on a busy machine.

| Step | Time | Fetched |
|---|--:|--:|
| Requests start at 64 KiB and grow, and a stall allows for the scanner's delay | 87 s | 4.5 MB |
| A link is not replaced while an HTTP request of its opening is open | 47 s | 5.5 MB |
| Asks on such a link are not moved to a faster edge | 46 s | 3.8 MB |

The last step costs a player behind a proxy the escape from an edge that is slow but not stalled. Growing costs a fast one two more round trips on each new link.
