# Undoing a mistake or a theft

> Overtaken in part: relays no longer keep the history that this bounds. See [compaction](compaction.md). Commands no longer guess
> a release's files, an age or an owner. See [retiring by record](retiring-by-record.md).

## The problem

A retire deleted content within four seconds, a channel kept no record of where it had pointed, and a
publisher with a 10 MB quota could add 280 MB to every node's catalogue by publishing and retiring in a
loop. Whatever a stolen key did thus outlived its revocation. None of the options below differs in
speed, so they were weighed by what they can get wrong, and only the chosen ones were built.

## Who ends a hold

| Option | Verdict |
|---|---|
| Each origin deletes by its own timer | The registry cannot tell whether an undo is still possible, so each undo needs receipts, and can race a deletion |
| The registry keeps a clock in its log | A tick every minute for ever, and the setting is far from the disks that it concerns |
| **An origin times the hold and asks the registry to end it** | The log orders the end against an undo, so an undo needs no receipts and cannot be too late by a moment |

The end of a hold is the old `Retire` entry, whose meaning stays "delete the trees". So catalogues of
0.1 need no conversion, and `--now` is the same entry with no `Hold` before it. The price is a second
entry for each retired name, and that the origin with the shortest setting decides.

## Deleting a channel

Relays copy a table by its changed rows and check the result against a signed root, so a row could not
simply vanish. Sending the whole table after each deletion would cost up to 1.6 MB a relay. A list of
deletions beside the table would be outside the root, so a dishonest parent could falsify it. A deletion
is therefore a row, of a channel that points to itself, and every copy keeps only the latest 2,048 by
the same rule. The formats did not change. A relay that is further behind gets a mismatch, and already
knew to start again from an empty table.

## Telling the thief from the owner

They hold the same key. At first the owner's [local record](signing-again.md) decided for names, and a
moment that the owner names decided for retires and moves. But the record is lost with its build machine,
and `--discard --now` then deleted the studio's whole past. Now the moment decides for names too, and the
record only vouches for newer ones. `key undo` compares the names as they were at that moment with the
names now. An older name is signed again only if its trees are still the same, since a thief can bind the
same digest to other trees.

Bindings had no time, and released relays stop at an entry of a new kind.

| Where to keep the dates | Verdict |
|---|---|
| Marks in the replicas' ledger | It is copied and hashed for each change, so old marks would have to be thinned, and `--since` made vague |
| **Channel entries that go from nothing to nothing, at most one a second** | Every release reads them, they are indexed already, and they are exact |

One wrong turn: the manual had told users to give the entry of the thief's first channel move. The
thief's release is bound just before that, so it counted as older and would have been signed. A move that
`--since` names now takes along the publish that it ended.

A valid key's act settles a name or a channel, which makes the command safe to repeat. A second revoked
key's act used to do so too, and so a thief with two keys could not be undone. The report is the difference
between two readings of the registry, not the plan, so it cannot claim a step that was refused.

## Moving a channel

Comparing the channel's release misses a move away and back, which is what a rollback is. So a move names
the last entry of the channel's log that its mover saw. A rerun has seen nothing, and is taken to have
begun when its name was first bound. That left the retry of a slow publish that was refused, whose name
is newer than the rollback. A note on the publisher's machine would not reach a fresh build machine, so
the refused publish adds an entry that leaves the channel where it is.

## A folder key's share

Counting folder keys' bytes apart would need origins to divide shared bytes between keys. We stop such a
key when the whole account is half full instead: a quota that can hold two releases then has room for the
next. The price is that a game which uses half of its quota stops its own replays, so the alert goes by
the share. Trying to get round the rule found three more ways: bringing held bytes back, claims of the
same content, and the history that retiring adds.

## Freeing a thief's names

"A name never changes" protects players from mixing two contents, and from getting different bytes from
different edges. Neither can happen once every key that signed the name has been revoked for 10 s, because
nothing serves the old bytes. So the root key may free such a name. The registry checks the keys, and the
command does the waiting, since the registry's rules use no clock.

## Which files are a release's

The registry reads no manifests. Marking each commit with its upload would have doubled the entries of
small publishes, and a resumed publish has several uploads. Position settles half of it: what was bound
after the manifest is not in it. For the rest, `retire` reads the manifest from an edge. Asking only the
nearest release above a file broke nested releases, so every one is asked. No edge serves a held manifest,
so an undo requires each older name that was live when the release was retired. Restoring first and reading
the manifest then would be exact, but would serve a broken release for a moment.

## Publishing whole or not at all

One log entry for a whole release would be 25 MB at 100,000 names, and revocations would wait behind it.
Taking back the first commits of a refused publish would leave their names bound. So a large publish
claims its folder and its share of the quota, checks its names once more, and then commits in pieces. The
claim lapses by the leader's wall clock, which is safe because each commit is still checked by itself.
