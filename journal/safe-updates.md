# What `update` may change, and how it backs out

> Overtaken in part: an install now has [one row for each path](install-record.md), and long files are [patched in place](an-update-costs-the-patch.md).

Version 0.1.0 could be killed at any point and finished by the next run. It could still lose a
player's data in ordinary use. Each of these was reproduced on it, and is now a test under
`tests/cluster/releases/`: an edited save was overwritten, an add-on's channel deleted the game, and an error
in the middle of the commit left two versions mixed, which no rerun could mend while the cause stayed.

## Errors in the middle of a commit

| Option | Why it lost or won |
|---|---|
| Check beforehand, and nothing else | No list of checks is complete. An immutable file passes every check that we make, and fails the rename |
| Build the new release in a sibling folder, and swap | It needs the player's files to be moved or linked across, and cannot work when the install is or holds a mount point |
| A journal on the disk, replayed after a crash | A second way to recover from a kill, with a stored format of its own. Going forward already works |
| Check beforehand, and undo from a list in memory | Chosen |

Only the chosen one was built. Old files are moved aside and deleted at the end, so every step has an
inverse. On Unix the old file is hard-linked and then replaced, so that its path is never empty. Moving
aside is also what Windows allows for a running program, so a launcher that updates itself needed no
mechanism of its own.

The cost is a link and an unlink for each replaced file, and a second read of each one of up to 64 MiB
in case the player edited it and kept its time. We replaced all 20,000 files of 2 KB in an install on
ext4, five times with each release build, on 8 cores of a busy 32-core virtual machine. Version 0.1.0
took 3.4 to 4.4 s, and this one 3.8 to 4.6 s. The machine's load was about 40, so that shows only that
the cost is not large.

## Mount points

Copying a staged file across at commit time would have been less code. But players put a data folder on
another disk because the first is small, so the staged copy would not fit there. Each file system
therefore stages its own files. Device numbers do not tell them apart: a bind mount has its source's
device, and a rename across it still fails. Linux's mount id does.

One wrong guess: we reached such a folder's own files through the player's link. A release that needs
the link's path moves the link away, and the replaced files were then never deleted.

## Telling one game from another

**Overtaken** by [the record of the game](install-record.md#which-game-an-install-is).

| Option | Why it lost or won |
|---|---|
| Refuse every change of channel | Switching between stable and beta must keep working |
| A game id in the manifest | Exact, but no existing release has one, and a studio that copies its build script copies the id |
| Compare the releases' names | `/studio/game/beta-2` and `/studio/game/addon-1` look alike |
| The share of paths kept | Two games on one engine can share most of their paths |
| Known channels, and otherwise the programs or the bytes kept | Chosen |

The rule is a guess where the channel is new, and no corpus of real games was run through it. A wrong
refusal costs one flag. A wrong acceptance costs a download, and never the player's own files.

The channels are in a file of their own, so the record keeps its format. A launcher that updates itself
can be rolled back, and its older version must still read the install.

## Windows

Wine 8 reports that it made a symbolic link and makes none, so every link is read back. A program that is
running is found by opening it for writing, which Windows refuses. The Restart Manager would also name
the process, but it is a larger interface that we could not try on Windows.
