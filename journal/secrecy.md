# Secrecy is recorded, and a secret path is not a name

The command now has a [blind way](recorded-relations.md#a-path-that-is-typed-after-a-secret-release) to ask for a typed name.

## The problem

Two guesses lay under a dozen bugs.

The command guessed whether `--secret` had been forgotten, from a survey of the publisher's names. It looked only beside a file and not above
it, ran after the build's file names had gone to the registry, and noted its searches as moves of two channels that did not exist.

A player guessed where `RELEASE/path` divides, by asking for each folder in turn. It went on past a wrong secret and past a path that the release
lacked, because a name might be published under the release. Each further question gave an edge a hash to compare with its guesses. And since
such a name was allowed, one name could have two contents.

## A secret release owns all that is under its name

| Option | Result |
|---|---|
| Ask for the whole name too, and prefer what is published | Sends the hash of every secret path |
| Refuse only names at the paths of the release's files | The registry does not know those paths, and must not |
| Keep asking when the release lacks the path's first part | Still confirms a guess at a name from another build, or a mistyped one |
| **Refuse every name under it, and stop there** | Chosen. `--allow-public-files` went, since a launcher with the secret could not find what it allowed |

The leader refuses a commit or a restore that would make both live. The commit of a secret manifest is vetted alone among its publisher's, so
no name can come in between. So is every restore: beside a commit, both passed in the first race that was tried. A restore takes no notice of what a
revoked key has left live. One name of a thief's under a retired secret release had kept `key undo` from bringing anything back.

## The release and the path are given apart

The joined form cannot be made safe. To a player, `/studio/game/levels/map` under a retired `/studio/game` looks the same as a public file in a folder that was never
a name, and a launcher with a secret must be able to read those. A marker whose name is keyed by the secret would find new releases blindly, but not absent ones.

At first the joined form stayed, with a warning. A launcher that used it then passed every test, and leaked on the day that its release was not served.
It also gave the release's file, with exit 0, where 0.3.1 had published another under that very name. So it is now refused at the first secret release
in it, and no working program can depend on it. Refusing it only under releases of 0.3.1 would have ended the second fault alone. What is left is a name
that somebody types while its release is absent.

### No blind way to ask for a joined name

A second attempt looked for a question that shows an edge nothing of a path unless all above it is public. Take two overlays that differ in one name:
`/studio/game/map` is a public file in the first, and nothing under `/studio/game` exists in the second. The launcher must fetch the file in the first, and
must not let an edge confirm that name in the second. So either its question hides the name from everyone, or it first learns which overlay it is in, from
something that the edge cannot forge.

| Option | Why it fails |
|---|---|
| Ask folder by folder, from the top, whether anything is under it | The answer "yes" is unsigned. The edge that wants the hash says "yes" every time |
| The same, with a name under the folder as proof | Anyone could then walk the folders and find unreleased names, which is a worse leak |
| A signed entry for each folder | Relays of 0.3.1 cannot decode one. A marker that publishers bind is missing for all stored names, and a folder key cannot bind one above its folder. It also costs a round trip for each folder |
| Send a few bits of the hash, and get all names that share them | Each bit confirms a guess twice as well. With few enough bits the answer is much of the catalogue |
| A signed filter of all names | Tens of megabytes at 50 million names, and it changes with each publish |
| Private information retrieval | It hides the name, but an edge must read its whole catalogue for each question. False names would cost it that much |
| With a secret, refuse any name whose folders are all absent | That is `/studio/game/1.4`, the usual name of a release |

So the form stays refused wherever it can be recognised. No working launcher can use it, and the leak needs a name that is typed by hand.

## What counts as a forgotten secret

| Option | Result |
|---|---|
| A setting on a folder, "secret only" | Protects only those who set it, and the mistake is one of forgetting |
| A secret closes its folder at every depth | One secret `/studio/game-1` would stop every upload of a replay |
| **The channel's record, or else the nearest used folder's** | Chosen. It needs no new state: the marks are indexed already |

A publish to a channel that has only been public passes, unless it is a file whose own folder has had a secret. That is no gap, since a secret release is refused on such a channel: a job for it cannot have had
`--secret` and worked. A publisher's first secret can still be forgotten, and nothing could show that.

Secret releases of 0.2.0 have no mark. Writing one would need a publisher's key or a new kind of entry. Each has a delta from nothing, and the index lists those, so a leader
goes through a publisher's once and remembers the result.

These are the leader's refusals and not rules of the log, so they can be corrected without a new level. A commit with no statement is not asked to confirm anything:
0.3.1 checks for itself, and loose files from Rust have no option to forget. Under a leader of 0.3.1 the command publishes nothing. A stand-in that looked only at marks
missed the secrets of 0.2.0, and stopped every replay of a publisher who had a secret.

## Deltas

bsdiff stores new bytes minus old ones, so a reader of the new build gets the old bytes. zstd only copies bytes that both builds have. Across a change of secret
only zstd is used: the tests' update, a changed program and 1 MiB of new data, went from 1.06 to 1.11 MB. A public release gets no delta from a secret one, since even a
list of copies tells everyone what the secret build held.

## What is left

- The registry cannot tell whether a secret that was published before 0.4 is a file or a folder. `channel set` and `rollout start` therefore read its manifest, and refuse if they cannot.
  A refusal by the leader would also stop every secret publish of 0.3.1. A rollback with no secret is let through, since it may be urgent. If the channel once had such a file, that can put it in a game's place, and the launcher then refuses it.
- Lengths still confirm a guess at content. Padding that hides them would cost every download.
