# Retiring, purging and undoing by record

## The problem

Commands worked out a release's files from prefixes, positions, the order of bindings and the packing of trees, and a name's age from
dates. Each wrong guess had become a special case, and all of it was in `src/`, where only a cluster could test it. Plain use still lost
data or left it served:

| What happened | The guess behind it |
|---|---|
| `retire --older-than 30d --now` deleted a replay that was seconds old | The leader's date had always been right |
| `retire --now` said "deleted" while the next release's delta gave the bytes away | Only names above or below a release have its bytes |
| `key undo` signed a thief's names | `--since` is early enough |
| `key undo --discard` left a thief's file served | A name under a valid key is the owner's |
| `key undo --discard` took a game server's replays | A name that this machine did not publish is the thief's |
| A retire could not be undone after a key was replaced | Only live names need the record |

None of the options below differs in speed, so they were weighed by what they can get wrong. Only the chosen ones were built.

## One inventory, three decisions

The crate `retiring` reads the registry's records into an inventory, and decides in three pure functions. Their tables of cases take
0.02 s. The cluster tests that covered the same ground take 90 s, and stay for the promises.

A release from before records has files *in doubt*. The first plan was to make those need `--recursive`. But then every release of 0.3
with a large file could no longer be retired as the manual says. So its manifest is read from an origin and settles the doubt. If no
origin gives it, the names stay, and the command fails.

| Option | Why not |
|---|---|
| A change that names a release, and that the registry expands | A release can have a million files. Nothing else is applied meanwhile, revocations included, and the registry cannot read the manifest that settles a doubt |
| Chosen: the command lists the names, and the registry refuses whatever would break a live release | Up to 4,096 names are one change. A larger release goes first and is deleted last, so a rerun finds the rest by its record |

## Ages

`--older-than` now asks the leader for the position that expiries use, which is in its running time. It needs no entry, so a full
history does not matter. The cost is the expiry's own: a new or restored replica takes every name for new. The command says so.

## What a purge takes

A delta with either of its releases gives the other away, so a purge takes the deltas to and from a release. Players who have that
release then download changed chunks whole. A publish that read its base before the purge could still bind such a delta, so the
registry refuses that.

Another name with the same digest is someone's data. It stays, and the command says "withdrew" and lists it. That is now the usual answer
for a build whose unchanged files are in the next one. Saying "deleted" there would be wrong just when it matters: the leaked file may
be one of them. A release whose hold is over may have had the same file, so the deltas from that one go too. Finding those names
reads all that the publisher has ever had. An index by digest would end that, and has not been built.

## Whose name is it

The owner and the thief hold the same key, and no rule can tell their bytes apart. A start that is too late looks exactly like a true one.

| Option | Why not |
|---|---|
| Refuse a start if the key was used just before it | Any bound is a guess, and a thief can wait |
| A short-lived subkey for each run | It needs a second place that logs their issue, and relays of 0.3.1 could not check one |
| Chosen: sign only what the record has, unless the owner gives `--trust-older` or `--keep` | An owner with no record needs a second run. Names are brought back and channels put back in the first, so no hold runs out meanwhile |

`key resign --trust` adds to the record, which would then vouch for a thief's names. So a fingerprint now says on what grounds it was
written. One of 0.3 does not, and counts only for a name that was never signed again.

`--discard` had the opposite fault: it took a name that this machine had not published for the thief's.

| Option | Why not |
|---|---|
| Discard if all such names are from one machine that had published nothing else | This was built first. It deleted the replays of a new game server whenever the thief had only retired things, or had used that server. A build machine with a new host name for each job is always such a machine |
| Discard what an earlier run has listed | A script that runs both would still take the owner's names |
| Chosen: discard only under names that the owner gives | A script for 0.3.1 has to change. Its bare `--discard` leaves the names offline, and exits 1 if there are any, since it has not done what it was asked |

Each publish still carries a mark of its machine, which the list shows. A thief can forge it, so no decision rests on it.

Signing cannot do without `--trust-older` either. An owner's release whose record is gone, and a thief's first release before a start that is too
late, leave the same catalogue: a release from another machine, on a channel that the stolen key later moved away.

## Expiries

Each change is logged with the value before it, and `key undo` follows that log as it follows a channel's. A key that takes over a
running expiry is not logged, so replacing a key overrules no thief. An expiry that a stolen key had set earlier needs `--trust-older`,
since a thief's own would retire everything.

A routine replacement hands a thief's expiry to the next key, and its retires then count as that key's. They cannot be told from retires by hand,
so `key undo` brings back all that a key retired in that folder while the expiry was in force. The other choice loses data when the holds end.

A key for one folder cannot change or undercut another key's expiry. It can still retire by hand, so there is also a key that can only
add. Its limit is in the registry and not in the grant, because relays and launchers of 0.3.1 refuse a grant with a field that they do not know.

## After a restore

A restore lost later retires and rollbacks in silence, so withdrawn content was served again. Only origins are trusted and have heard of
them, and they dropped that knowledge with their old catalogue. Each now keeps the lost part in a file, and `registry redo` applies it.

| Option | Why not |
|---|---|
| Origins give the changes back by themselves, as they do revocations | A restore is also the way to undo a bad change, and a catalogue entry has no signature to judge it by |
| A command with a dry run, which the restore names | Built first. Withdrawn content was served again until the operator ran it |
| Origins refuse what they know as retired | Relays serve it from their caches, and a channel's rollback involves no origin |
| Each relay keeps the withdrawals that it saw | One with an empty disk, or that was cut off, knows none |
| Chosen: the command, and relays get no lease of the new era until it has run | All delivery waits for one more command, unless every origin says that it has lost nothing |

The wait is a list of origins in the ledger, so it outlasts restarts and reaches replicas that join. A majority's word would not do, since one
origin alone may have heard of the last retire. Replicas do not compact meanwhile, so a second restore finds all that the first one lost.
The price besides the wait: a revocation that only a core remembers comes back only once delivery resumes.

At first a second restore replaced that file. It forgot the first one's retires. Worse, restoring a later backup after the wrong one made the redo
go back to the wrong one's channels. An origin now lays the changes of the era that ends over what it had kept before.

A restore also lost paid folders and new ticket keys, which are in no catalogue entry. Each origin now keeps the accounts in a file, which it leaves alone
while delivery waits. `registry redo` signs those folders and keys again. Serials cannot tell a restored account from one that was changed after the restore,
so `publisher set` changes no paid folder or key meanwhile. A lowered quota is put back too, and holds delivery back like the rest. Otherwise delivery would resume by itself,
origins would replace their files, and the quota would be gone in silence. The lower of the two wins, so none can be raised meanwhile.

The redo first believed whichever origin claimed to have got furthest.

| Option | Result |
|---|---|
| Origins keep the operator's signed accounts, or the seats' certificate of the table | That covers accounts only. A retire can still be made up or hidden, and the format changes |
| Every origin must agree | One that was down for a day would block each redo |
| Any two must agree | A thief can side with one that is behind, and hide a retire |
| **The two that are furthest must lead to the same plan** | Chosen. Whatever a thief claims, one of them is the furthest honest origin |

Plans are compared and not files, since an origin that has restarted keeps less than one that has not. If only one honest origin had heard of the last change, the operator must read it and give `--trust`.

Origins never hear of expiries. One that was lengthened after the backup would retire what its owner meant to keep, so a restore pauses them all.
