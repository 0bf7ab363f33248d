# The publisher says how releases are related

## The problem

An install worked out two things from lists of ancestors, which exist to find deltas.

- **Whether an update is a rollback,** so that a changed `once` file should stay. A release that is promoted without a delta has no list, and
  lists are retired with their releases. Seven tests were expected to fail, and each fix had added a rule.
- **Whether two releases are one game.** A sequel has a delta from its predecessor, for their engine, and so inherited its label. An update in the
  wrong folder then deleted the first game.

## Files that are shipped once

| Option | Result |
|---|---|
| Order releases by the time of their publish | A beta that is staged early and launched late looks like a rollback |
| The publisher compares with its base, and successors inherit the list | Still a guess. With marks in releases 1 and 3, a rollback to 2 would reclaim the file. It also needs a readable base |
| **`reclaim` in the file of parts** | Chosen. The order of releases plays no part, and the default loses nothing |

The list is a file beside the manifest, since older launchers refuse a manifest with more in it. It is looked up only by an install that has a marked
file which the release ships as any other. An edge that denies it only leaves the player's file in place.

The install now keeps a mark for each path, and not one for all. With one, a later honest release that marked any file would have made a thief's mark its own.

**What failed: deleting vouching.** A release lists earlier ones as the studio's own, which tells their files from a thief's once the key is revoked. Without that,
a routine change of keys gave today's defaults to every player whose unchanged file came from a retired release. That breaks a promise, so vouching is back. It is a fact that the publisher records, and no guess.

**What failed: a new file in the place of `once`.** A rollback can bring back a launcher of 0.5.0, which then found no notes and reset the settings. So that file keeps its format, and the marks are beside it.

## Which game

| Option | Result |
|---|---|
| Refuse `--delta-from` without `--game` | Breaks the documented steps of a rollout and of a launch |
| Inherit no label from a delta's base | A studio that only rolls out would lose its label, and with it the registry's guard against a mistyped `channel set` |
| Inherit it, and record that it is only assumed | One publish by 0.5.0 erased that record. And where the contents had to resemble each other, the documented rollout got a beta refused |
| **Inherit it, and record a label that was given** | Chosen. An assumed label still keeps other games out and lets its own in, but allows no deletion |

A shared ancestor proves nothing any more either. So the first switch to a beta of a game with no label keeps copies of what it replaces.
So does the first between releases of 0.5.0, whose labels all count as assumed. A sequel with an assumed label still replaces its predecessor unasked, with copies.

## A path that is typed after a secret release

[secrecy.md](secrecy.md) shows that no question can fetch a public file and hide a secret path. `get --secret` now gives up the first. It asks for
`NAME/.ridgeline/known-TAG`, where the tag is a hash of the name under the secret, and for the name itself only if that exists. A name with no folder cannot be a path, and is asked for at once.

- A wrong secret, an absent release and a public name now look alike there, and all exit 1.
- Stored releases have no such file. So a new secret's last four bytes are a hash of the rest, and only such a secret relies on it.
- The calls of Rust and C stay as they were. A launcher with a secret must read public files, and no working launcher can use the joined form.

## Vouching at a change of keys

Only a later release vouched for an earlier one, so nothing did after a rollback or `--no-delta`. A routine change of keys then displaced players' settings.

| Option | Result |
|---|---|
| Leave every changed file in place | A thief's mark would then protect an altered engine for good |
| One statement for a key, that it was never stolen | No help after a theft. And a theft may be noticed only after the key was replaced |
| List the publisher's releases from the registry | It reads every name, and compactions have forgotten the oldest releases, which matter most |
| A name for each release, made at its publish | Every publish would write outside its release, which a key for one folder cannot |
| **The signing record notes such releases, and `key resign` and `key undo` publish an empty file for each** | Chosen. Later changes of keys sign those as any other name, and a thief's goes offline with the key |

Names that were only taken on `--trust` get no voucher, since the thief may have had that key already.

## What is kept as a difference

A difference leans on the file that replaced it. If the player deletes that, and its release is retired, the bytes are nowhere.
Three kinds of file were kept so: rotten ones, those of what may be another game, and those whose owner is unknown. Only the last can be the player's.

| Option | Result |
|---|---|
| Whole copies of all three | Each switch to a beta with an assumed label would double the changed packs, and patch none in place |
| Whole if there is room | The loss would remain, and depend on the disk |
| **Whole if it may be the player's** | Chosen. It costs up to a second game, once, after damage to the record. The record now tells the two kinds of doubt apart |

## A game that another launcher installed

Writing the guide to mirrors showed that a studio's move would cost each player up to a second game. No update had written their files, so each counted
as a mod, was kept when a patch replaced it, and was never patched in place.

Taking a folder that mostly matches for the game would be a guess, and would delete a bundled mod with no copy. The launcher knows that it installed the game,
so it says so by `--adopt`. That counts only for the first update, so a launcher can always give it.

## What no recorded fact ends

Where an install cannot know, it keeps the bytes and warns.

| Known issue | What stands in the way |
|---|---|
| A sequel with no label of its own | It is published exactly as a documented preload or beta is. Refusing `--delta-from` without `--game` would break those steps, and still let games with no label through |
| A `once` file whose release the signing record lacks | Nobody can tell the studio's release from a thief's |
| A joined path in a call with one name | Refusing it would stop launchers that read public files with a secret set, or wait for a secret replay. A launcher that joins paths fails whenever the release is served, so no working one would gain |
