# A folder has one owner

## The problem

Three things give meaning to the names under them: a channel that serves files, a secret release, and any release's `.ridgeline/`. Each had
a rule against intruders, and each rule had a gap. It looked at only one of the two orders of arrival, or it took a passing state for a final one.

## The rule

Whichever of an owner and an intruder comes second is refused, however it comes, and the two are never vetted side by side.

| Folder | The gap | Now |
|---|---|---|
| A channel's | A channel whose release had a revoked key did not count. A new signature then brought it back, around or inside another | Every channel counts. The exception was meant for `key undo`, which deletes a thief's channels first and so never needed it |
| A secret release's | A commit with no statement was not known to be secret, and neither was its restore | The release's mark tells. Only pairs from before the rules may come back together |
| A release's parts | Only add-only keys were kept out, and only once the release was there | Every key for a folder is. A release is refused above such a key's part, unless its own publish has the same part |

Refusing the new signature instead of the second channel was the other option. It would have stopped the recovery from a theft halfway.

A key for the whole publisher may add parts to any release, since `channel set` makes deltas long after a publish. A later key for the same folder can
still take a release over by signing it again, as it can retire it. `--add-only` is the cure for both.

A folder key's commits that bind parts now wait for the publisher's other commits. Those of plain files, such as replays, do not.

An add-only key's `publish --channel` is refused by the check that precedes the upload. A move that the registry refuses is reported as not made.

## What is left

A name that 0.3.1 had already published under a secret release stays, since either may be in use. Launchers of 0.3.1 get the release's file for it, and no node can change that.
