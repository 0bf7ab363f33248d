# What a purge outlasts

## The problem

The promise check found three times that an origin which had missed a purge kept a small file after one recovery, for as long as its neighbours lived.
And `retire --now` could say "deleted" while an unfinished upload had some of the bytes.

Both came from guesses. After a restore, an origin guessed from places in two catalogues whether a name's end was later than its last publish. A purge
guessed from fingerprints whether an upload had some of the file. That missed stretches under a chunk and every packed form, and it aborted publishes that shared one chunk.

## The rule

Bytes with no name are on an origin for an upload. So ask what has become of the upload, and not what the bytes are.

- **A restore** casts doubt only on bytes that an upload pins which the catalogue had not aborted when the era began. No other can have made a lost commit with this origin's receipt.
  Origins abort a file's uploads before they erase it, so the catalogue already has that fact for one that was down.
- **A purge** outlasts every upload of the publisher that began before it. It deletes those with no link, and waits for the others.

The index judges when it has read exactly the entries from before the era. It used to judge when it heard of the era, and then doubted every older entry that it read.
What is in doubt is kept for one hold. That was so for whole trees, and is now so for a file in a shared one.

The fingerprints of erased files went, with the marks on uploads, the place of each tree's last publish and the list of trees that were pinned while the index lagged.

## Options for restores

| Option | Why not |
|---|---|
| Tell origins the recovery's verdict | It needs a signed field that the seating has no room for, and a chain of them for an origin that missed two. The check's overlay has one replica, whose verdict is never "whole" |
| Let the operator's order count in any era | A file can be purged, published again and then lost by a rewind. The old order would erase what a later backup lists |
| Note the catalogue's size with each pin | An origin's view may be 8 s old, so a second upload can pass for the first. Sizes in two histories cannot be compared |
| Count a tree's uploads | One that missed the first publish sees only the second |
| Erase what most peers are without | It would also end the second hold of an origin that was down. But a peer that has lost or rolled back its disk is without it too, and then this may be the only copy |

## What is left

An origin that has lost its index, or has read past a rewind, knows no uploads, and doubts all bytes with no name. Two tests show that it must: from its own disk it cannot tell a purge
that it missed from one that a lost publish had undone. The same goes for one that missed two restores, unless it was last in the founding's era, from which every backup descends.
That one also believes an abort from an era between the two, for a file that it had not yet seen end.

An origin that was down for a whole hold still keeps the bytes for another. To end that it would have to delete on another node's clock, which a promise rules out.

## What it costs

- A killed upload can no longer be resumed after any purge by its publisher.
- `retire --now` says "withdrew" beside a publish that takes over 20 s more, and after a restore that has spared one of the publisher's uploads. It said "deleted" then, and could be wrong.
- An origin that a publish has lost its link to takes that publish for stopped, so a purge then makes it start over.
- An idle link whose last upload failed counts as under way for ten minutes. A short limit would abort a publish that is hashing a large build again.

**A wrong guess:** that a purge should also outlast the uploads that begin while the file is being erased, since they can borrow it. Such an upload has the bytes itself, and could as well
have come a moment after the answer. Waiting for them doubled a purge's time beside publishers that keep being killed, and `lab check --aim missed-purges` gave up on it.
Even the collector's two passes for a dead upload were too long under that storm of faults, so a purge now wakes it.
