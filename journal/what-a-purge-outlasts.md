# What a purge outlasts

## The problem

The promise check found three times that an origin which had missed a purge kept a small file after one recovery, for as long as its neighbours lived.
And `retire --now` can say "deleted" while an unfinished upload has some of the bytes.

Both come from guesses. After a restore, an origin guessed from places in two catalogues whether a name's end was later than its last publish. A purge
guesses from fingerprints whether an upload has some of the file. The first guess has gone. The second stays, since its replacement was worse.

## The rule for restores

Bytes with no name are on an origin for an upload. So a restore casts doubt only on bytes that an upload pins which the catalogue had not aborted when the era began. No other can have
made a lost commit with this origin's receipt. Origins abort a file's uploads before they erase it, so the catalogue already has that fact for one that was down.

The index judges when it has read exactly the entries from before the era. It used to judge when it heard of the era, and then doubted every older entry that it read.
What is in doubt is kept for one hold. That was so for whole trees, and is now so for a file in a shared one.

The place of each tree's last publish went, and the list of trees that were pinned while the index lagged.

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

## A purge without fingerprints, which was taken out

[The experiment](../experiments/purge-outlasts-uploads) does not look into uploads. A purge deletes each of the publisher's that has stopped, and waits for those under way.
That also catches stretches under a chunk and every packed form, and it deletes 300 lines. But it hurts in plain use:

- A studio that deletes replays every hour can never resume a killed upload.
- One that always has a long upload under way never hears "deleted", since each run waits for the uploads before it.
- An origin that has lost its link to a publish takes it for stopped, and aborts it for all.
- One spared tree may have any bytes. So every purge says "withdrew" for a hold, and the way out deletes what a later backup lists.

The first has no cure. Without a look at the bytes, a purge must either destroy a stopped upload or not say "deleted".

**A wrong guess:** that those were rare cases, since most uploads end within seconds. A review ran them.
