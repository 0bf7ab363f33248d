# The full notes of 0.5.0 and earlier

These are the notes as each version shipped, with every change of behaviour, every fix and what the fixes cost.
The [changelog](../CHANGELOG.md) has the steps in short.

## 0.5.0

### Upgrading from 0.4

1. Upgrade every node to 0.4.0 first. This version refuses nodes of 0.3, though it opens what they stored.
2. Take a `ridgeline registry backup`, and finish any `registry redo`. Replicas and origins cannot go back to 0.4.0. Let replicas reach the origins' publish ports,
   which `--remove-group` now needs.
3. [Upgrade the nodes](../docs/guides/upgrade.md) one at a time, beginning with the replicas. Until all replicas are done, take a rollout's steps with the command of 0.4.0.
4. With the new command, and while every replica and origin runs, run `ridgeline overlay seat`. That cannot be undone, and the command of 0.4.0 can sign no seating afterwards.
   With the root key offline, submit its file and then run `ridgeline overlay seat --in-force`. Give publishers, nodes and launchers the new `seats.toml`. Until then the witnesses bear only a minority of the
   witnessing origins, and commands believe one replica's tables and logs.
5. With several origin groups, run `ridgeline overlay sync` while all origins run. It spreads the witnesses over the groups.
6. Check your scripts against the lists below, and upgrade the commands and launchers. Run `key undo`, `key resign`, `registry redo` and rollbacks only with the new command.
   Until a publisher is upgraded, `retire --now` can fail its publish of a file that shares bytes with the deleted one. A rerun works.
   A buyer's session is safe from onlookers once its launcher, and every edge and cache, is upgraded.
7. If a file that you gave to `publisher set --ticket-keys` held more than the public key, as `openssl -pubout -text` writes it, that text was public. Replace that login key.
8. Upgrade the caches, and then run `ridgeline publisher set NAME` for each publisher. Until then anyone can read its quotas and the names of its paid folders from an edge.
   With the root key offline, that command must repeat the whole account: its quotas, groups, ticket keys, and paid and spread folders.
   A cache of 0.4.0 serves no publisher whose account was added or set after step 4, and `publisher set` of 0.4.0 makes an account readable again.

### Changes for operators

- With three replicas and nine origins or more, a revocation is not acknowledged while two replicas are down. After a power cut to all, three replicas
  beside seven or eight origins need every witness back, and beside more origins every replica.
- `registry recover` pauses expiries, as `restore` does. `registry backup` exits 1 if it cannot read the figures of `usage`, and keeps the rest in `FILE.without-usage`.
- After a restore, delivery also waits for `registry redo` if an undo, a new channel, a rollout or a spread folder was lost, or an origin has an empty disk.
  The redo needs `--force` unless two upgraded origins remember the state before. It deletes again what had been deleted.
- Between a restore and its redo, these exit 5: publishers' moves of channels, a publish with `--channel`, a rollout's steps but the root key's abort, `key undo`, recursive retires and undos, and commands
  that find nothing to change. Afterwards a lost release that had been rolled back or aborted needs `--revive`.
- Until the redo, spread folders cannot change, and one whose spread was lost takes no upload. Publish what the redo lacks without `--channel`.
- `registry redo --dry-run` exits 1 if the redo would lack a release or content. The redo exits 1 while names are offline through a lost `key resign`.
- The redo exits 1 while a release that it gives back to a channel has lost its label. With delivery resumed, it also does if it brings a name back under a replaced key, or makes a revoked key's change after a forced redo.
  It keeps what was published with `--revive` since the restore. Until it has run, `publish --each --revive` exits 5 if it finds a file published.
- `overlay apply` expels the last origins of a removed group, one in each run. It and `expel` take an origin of an unused group only while no redo is awaited, and every group in use has an origin with every tree.
  Before a redo, one that is gone for good needs `--force`.
- A command whose order has gone stale, as in a restore, exits 5 instead of 1. As root, `lab check` refuses a `--dir` that another user controls.
- Origins find a registry that is restored on new hosts. So keep a rehearsed restore from reaching their publish ports, or they will follow it during an outage.
- With the root key offline, every `publisher set` must repeat the earlier `--remove-group` options.
- `registry restore`, `recover --force` and `begin-era` ask the origins for their seats, and refuse a folder that has missed a change of a replica or witness. `--missed ID` goes on.
- `overlay add` and `apply` refuse an origin whose addition would stop changes while witnesses are down.
- Commands that read the registry exit 5 unless most seats confirm the answer.
- `expel`, `rotate`, `drain` and `apply` refuse a step that leaves too few witnesses. `status --check` fails while no player is served, or every origin has lost held content.
- `overlay export` searches its whole folder for stray private keys.
- `key undo` exits 1 in more cases, and says what to do: a stopped expiry, a hidden file, a revived build, or dates that seem wrong.
- `key resign` exits 1 if the new key is too narrow for what the old one has. With `--all` and no `--trust`, it also does if another valid key keeps a name in the new key's folder.
  Its JSON adds `staying` and `paused_expiries`. A folder's key that takes over an expiry can change it only once the earlier key is revoked. Any key that took one over hands it back if it is revoked itself.
- `retire --undo` and `key undo` sign again what they bring back under a key that is being replaced, and exit 1 if that machine cannot.
- `retire --now` of a secret release lists every other secret release as one that may have its files.
- `retire --undo --recursive` exits 3 if the folder's last retire cannot come back whole, after it has brought back the rest. It lists older deleted names.
- `publisher set --require-ticket` exits 2 for a channel to free releases, a stray space or the wrong case. With the root key offline, `overlay submit` does so after its commit.
  Submit as an origin or a replica, since a relay cannot check that.
- Every witness sets 512 KiB of its disk aside, and an origin 4 MiB of its reserve. An origin's index keeps up to 64 MiB of erased files' fingerprints. During a drain, an heir needs room for a second copy of the catalogue.
- The alert `RidgelineParentDoubted` and the gauge `ridgeline_relay_doubted_parents` are gone. Such a parent is shunned.
- A busy edge [rations the checks of tickets](../docs/internals/floods.md#tickets-are-rationed) by address.
- `cache` closes only `cache/` within `--dir` to other users. If 0.4.0 has closed a shared folder, open it again with `chmod o+rx`. It refuses a folder with another program's file `owner`.

### Changes for publishers

- Name the release in `rollout set CHANNEL RELEASE` and `rollout finish CHANNEL RELEASE`. Once a channel has had another release's rollout, a finish, or a step that would reach more
  installs, exits 2 without it. To roll one release out a second time, as after an abort, give its steps `--attempt 2`.
- `channel set` to a channel's present release aborts its rollout. A move to a release with another `--game` label needs `--allow-kind-change`.
  If a revoked key has made such a move, `publish --channel` needs `--game`.
- A key for one folder cannot publish a new name under another key's release, nor an add-only key under its own.
- `publish` exits 2 for a free release with a `--channel` in a paid folder, and for a new release at an expiry's own name.
- `publish --follow` begins no stream with a playlist that is over a minute old or has another stream's video, unless it changes within `--timeout`. `touch` it meanwhile to
  publish a recording. It refuses symbolic links in the stream's folder.
- On NFS, SMB or FUSE, `publish --each` watches new files for `--unchanged-for`, and does not trust their dates. Give 0 if files get their names only when complete.
- `ingest` answers 422 to a body of just 64 hex digits, 412 to `If-Match`, and 503 to a token that holds half of its connections or temporary space.
- On Windows, scripts and programs for Linux and macOS are marked executable. Such a build that 0.4.0 published from Windows needs a new name to be published again.
  So does a secret release of 0.4.0 in which a part became required or a default.
- A publish fails if it commits under a key that is being replaced, and cannot sign its names again. Run `key resign` again.
- `publish --each` publishes new files and exits 5 while the group of its older ones is down.
- From Rust: `Rollout::start` and `set` take no `Publisher`, `State::from` is no `Option`, `Client::channels` replaces `channel_and_optional`, `LooseFiles::paths` is a map,
  `Gateway::keys` is a `watch::Receiver`, `Fault::Outdated` is gone, `Operator::begin_era` takes `EraTerms`, `ridgeline_overlay::pace` takes the unneeded groups,
  `Origins::check_stored` takes the registry's client, and `Error`, `LiveError`, `Resigned`, `Revived` and `Recovered` have new variants or fields.

### Changes for players and HTTP clients

- A resume through a channel, or of a freed name, gets 428 unless it [names its version](../docs/guides/http.md). Resume by the release's own name. `CHANNEL/PATH` is 404 if the channel points to a single file.
- Through a channel, only browsers and [known players](../docs/guides/http.md) may seek without naming a version. Give another player the release's own name, or the header `Sec-Fetch-Dest: video`.
- An install's own `--game` label decides what is another game. If a game gets a new label, installs must update by their own channel before they can switch to another.
- As root, `update`, `verify`, `restore` and `get` of a release exit 1 if other users may write the install's folder, one above it, or one in which something must change.
  Run `chmod go-w` or `chmod +t`, mount NTFS with `umask=022`, or run as an ordinary user. A launcher that runs as root needs a umask of 022.
- As root, `get` of one file follows no link that another user may have made.
- On NFS, SMB, FUSE and any file system that is not known, long files are built whole, so an update needs room for them.
- A part that is new or renamed goes to every player who has one of its files.
- An unchanged `once` file is displaced if its release's key is revoked, and that release is not served under another.
- Each update asks a second edge about a rollout. `--via tcp` turns `find_caches` off.
- A preload with no secret and `--with` a further part downloads the whole release, if it fits.

### Fixed

- An acknowledged revocation outlasts the disks of any minority of all origins. Delivery outlasts their crash, and changes the loss of one group.
- `registry redo` accounts for undos, purges and rollbacks that a compaction had hidden, and for spread folders' groups. No hold ends before it, and no lost job's rerun takes a channel back after it. No group is removed with a file's last copies.
- A cancelled command's change no longer lands after the one that reverses it.
- A channel, its rollout and the share change in one commit, so no undo, redo or repeated job gives players the wrong release.
- A failed update removes nothing that the player wrote. Bytes whose sync failed are written again. New or renamed parts delete no file.
- Private keys, files outside a folder and forgotten secrets are no longer published, and no replay or piece of video is dropped in silence.
- A revived name stays with the group that acknowledged it. Rebuilding an index keeps a rotten tree's good segments.
- Unfinished uploads, reruns, restores and absent peers no longer keep purged bytes on origins.
- A sale or new ticket keys stop HTTP responses under way, and tickets cannot stop an edge.
- Waiting commands find a far leader beside a stopped replica.
- Someone who sees a buyer's session can fetch no other name. Tickets work behind a proxy with several addresses.
- Downloads leave UDP that loses bursts or is held to a trickle, and pass slow virus scanners and paths that drop large packets.
- A frozen or draining origin group stops no download from another, and publishes pass over one that is full, down or removed.
- An edge that has stood still lets its own players in again, and they return to datagrams.
- A flipped bit in the header of a replica's log no longer drops its last commit.
- Caches erase a retired name within seconds, without being asked for it.
- `publish --follow` publishes again what a restore has lost, and a second one takes no playlist back.
- A file of token or ticket keys that cannot be read holds back no change of another.
- `key undo` keeps a retire that the owner has repeated. A publish goes on with a later key at whatever step its own is revoked.
- A backup from a leader with a new disk has another replica's figures of `usage`, or says that its own are partial.
- A hand-over outlasts any number of retires.
- After a redo, a job that is run again ships no release that had been superseded, aborted or rolled back. What a redo cannot replay keeps its author, so that `key undo` finds it.
- After a second restore, the redo goes by the origins that know most of the time before the first. A second redo brings back a rollout that the first could not.
- `registry recover --force` works on a disk that has moved to a replica with a new id, and refuses a folder of another overlay.
- `key undo` keeps a `retire --undo` that a valid key has repeated. A rollout that it puts back goes on as the same attempt.
- A preload without the secret keeps its delta after a hotfix. An update warns when it cannot rescue a restorable file.
- `key resign` and `retire --undo` outlast a `--remove-group` that lands while they run. `retire --older-than` says when no name is that old.
- In a flood, players on slow lines no longer wait for seconds for one lost frame.
- A download by TCP from three edges or more outlasts a new address, or a path that begins to drop large packets.
- `usage` counts a frame once if its repair was served before the original.
- After a restore, `status` names the edges that still serve. It and cores no longer miss a group that no publisher uses.

[journal/bugs/](bugs) has each of these and the smaller ones.

## 0.4.0

### Upgrading

Launchers of 0.3.1 keep working, and all that any earlier version stored still opens.

1. Upgrade every node and every publisher's command to 0.3.1 first. Older nodes cannot share an overlay with this version.
2. Take a `ridgeline registry backup`. Replicas and origins cannot go back to 0.3.1.
3. Open each edge's data port (7402) for UDP too. Let replicas, origins and edges reach the origins' control ports.
4. Install the new `ridgeline@.service`, `ridgeline.nft` and `alerts.yml`.
5. [Upgrade the nodes](../docs/guides/upgrade.md) one at a time, beginning with the registry's replicas.
6. Once `ridgeline status --check` passes, run `ridgeline overlay seat`, which cannot be undone. With the root key offline, submit the file
   that it writes. Do this soon: until then, no node follows a restore.
7. Copy each node's `seats.toml` to its host, in case it loses its disk. Export launchers again, and ship their `seats.toml`.
8. Check your scripts and launchers against the lists below. Then upgrade the commands, which need upgraded replicas, and the launchers.
9. Once every publisher is upgraded, run `ridgeline overlay seat --signed-changes`. Commands and origins of 0.3.1 can change nothing
   afterwards. Until then, a stolen leader can retire names and move channels.

### Operators may have to act

- `registry restore` and `recover --force` need the root key. Give `--config`, or [use `registry begin-era`](../docs/runbooks/restore-registry.md).
- After a restore or a recovery, delivery waits for most replicas and for `registry redo`. After a restore, set every expiry again.
- If all replicas but one lose their disks, they no longer copy that one by themselves. Run `registry recover` on it.
- An HTTP response's line in the access log is written when it ends, and `unix_ms` is that time.
- A new replica votes only once every origin has stored its seat. After a power cut to all replicas, most origins must be back too.
- When [replicas change](../docs/guides/change-nodes.md#add-or-replace-a-replica), copy `seats.toml` with `seeds.toml`. With the root key offline, also run `overlay seat --in-force`.
- An operator's folder from a backup that has missed a change of replicas can still expel, but changes no seat.
- A change needs all but two [witnesses](../docs/internals/witnesses.md). So with all three origins down, `retire`, `channel set` and `key revoke` exit 5.
  After expelling several that are down, or giving a lone replica a new key, run [`overlay stopped`](../docs/internals/witnesses.md#when-witnesses-leave).
- After adding several origins at once, start them and run `overlay sync`, so that they can become witnesses.
- A replica that is [far behind](../docs/known-issues.md#outages-and-slowdowns) catches up only while most of the others run.
- An origin with a new or emptied disk counts toward no publish's majority until it has caught up.
- Once every origin is upgraded, run `retire --now` again for any name of which it said "withdrew".
- `publisher abort-uploads` leaves content that a later backup may list. Add `--spared` to delete that too.
- With `outbox` set, `publish`, `channel set` and `retire` exit 1. Use settings without an outbox for those.
- Upgrade every origin and relay before you give any account `--ticket-keys`. One of 0.3.1 would stop serving.
- Upgrade every relay before the catalogue has over 262,144 gaps. One of 0.3.1 cannot copy such a catalogue.
- A ticket key checks only what its `alg`, `use` and `key_ops` allow, and a file with no usable key stops an edge from starting. Try `ticket check` first.
- `node --check` also tries the data folder, the access log, the addresses and the cache's size. Run it on the node's host.
- The filter drops UDP at the HTTP ports. If the host forwards UDP on those ports, move that to another address.
- A replica's `learned/` and a node's `known-replicas` may be deleted after `overlay seat`.

### Publishers may have to act

- Upgraded replicas refuse `retire --older-than` and `key undo` from a command of 0.3.1, and its publish of a retired name. After `overlay seat` they refuse its `retire --now` too.
- `publish` refuses a name that is retired or deleted. Add `--revive`, or call `with_revival` from Rust.
- `key undo` exits 1 while it lists any name as not brought back. Publish those again, or read `not_restored` from `--dry-run`.
- A rerun of `publish --if-at` no longer overwrites a rollback. Use `channel set` for that.
- No channel can be made under one that points to a release. Move any that you have, since it hides that release's files over HTTP.
- Nothing can be published under a secret release, and `--allow-public-files` is gone. Publish add-ons beside it. A command of 0.3.1 says "already bound to other content".
- If you have a name under a secret release, launchers of 0.3.1 get the release's file at that path. Retire one of the two.
- Once a publisher has had a secret, the first public file of a new folder may need `--public`.
- A channel needs `--allow-kind-change` to go from public to secret, or between a secret file and a release. A channel of secret single files needs it once after the upgrade.
- To put a secret from before 0.4 in another secret's place, `channel set` and `rollout start` need `--secret` or `--allow-kind-change`. A rollback needs neither.
- A public release gets no delta from a secret one. If you made one with `--previous-secret`, it leaks part of the secret build: delete it with `retire --now`.
- `key undo` signs only what this machine's record has. Add `--trust-older` to sign all older names as before, or `--keep NAME`.
- `key undo --discard` discards nothing, and exits 1 if it would have. Use `--discard-under NAME`, or `--discard-under /PUBLISHER` for all.
- A key for one folder cannot change or undercut another key's expiry, or add a delta to its release. After replacing such a key, run `key resign` first.

### Launchers may have to change

- With a secret, `RELEASE/path` as one name is refused, also by `SecretFile::find`. [Give the two separately](../docs/guides/secret-builds.md#reading-one-file).
- To read a name that lies under a secret release, give `--path .`, or `"."` as the file in Rust and C.
- `verify` mends disk rot in a long file in place, and lists that file as `restorable`, not `displaced`.
- As root in or under another user's folder, `update`, `verify`, `restore` and `get` of a release become that user, and the libraries refuse.
  That user must be able to reach the install. If root has left files there, run `chown -R USER DIR` once. Run a launcher as that user.
- Through a channel, edges redirect wget to the release's own name, and answer its resume with 428. Resume by that name.
- On a disk without locks, an update fails unless it can lock a file in `TMPDIR`.
- A Rust program that matches on `Via` needs an arm for `Via::Tcp`.
- A launcher of 0.3.1 refuses a release with parts, and a config with `caches`, `find_caches` or `outage_wait_seconds`. Ship the new launcher first.
- An older launcher still works on an install that this version has updated, but displaces each file the first time that it replaces it.
- Give the same `--game` to channels that players switch between. Otherwise `update` keeps a copy of what it replaces.

### New

- Launchers download by [UDP](../docs/internals/client.md#datagrams-and-tcp) where it gets through, which costs edges far less. `--via tcp` turns that off.
- Delivery and `key revoke` [go on while the registry is down](../docs/internals/witnesses.md). Edges serve cached files while every core relay is down.
- Most replicas must [sign each state](../docs/internals/registry.md#seats), and each change is signed by its author. So one stolen replica can make up neither.
- [`diagnose`](../docs/guides/slow-downloads.md), and a `report` of bytes, timing and transports in the JSON of `get` and `update`.
- Edges have histograms of first byte and rate, shown on the live page and in a [Grafana dashboard](../docs/guides/monitor.md#grafana).
- `--secret` may be repeated, and `update --background` gives way to a running game.
- [Parts](../docs/guides/parts.md): `publish --parts`, and `update --with`, `--without`, `--first-parts` and `--complete`.
- [Staged rollouts](../docs/guides/rollouts.md): `ridgeline rollout`.
- [Paid folders](../docs/guides/paid.md): `publisher set --require-ticket`. Without a ticket, a command exits 6, C gives 8, and HTTP 403.
  `--delete-deltas` [deletes earlier deltas](../docs/guides/paid.md#selling-what-has-been-free) that would show parts of the folder.
- [LAN caches](../docs/guides/caches.md): `ridgeline cache`.
- [Replays](../docs/guides/replays.md): `publish --each`, `ridgeline ingest`, `key add --add-only` and several origin groups for a publisher.
- [Live video](../docs/guides/live-video.md): `publish --follow`.
- `publish --game LABEL` keeps `update` from replacing one game with another.
- `update` patches [long files](../docs/internals/updates.md#long-files) in place, or one at a time. `publish` says what players will write and need free.
- `ridgeline installed` says what a folder holds, with no network. `ridgeline restore` brings back a replaced file that may have been a mod.
- `outage_wait_seconds` has an update wait out an outage.
- A browser can show a ticket, and a launcher can renew its own during a download.
- `relay.parent_dscp` gives parents [a receive queue](../docs/guides/floods.md#a-queue-for-parents) that a flood does not fill.
- `status` says how many more failures delivery can bear.
- The metrics `ridgeline_udp_*`, and the alerts `RidgelineFewWitnesses` and `RidgelineParentDoubted`.
- For Rust: the crate `ridgeline-retiring`, `ridgeline_publisher::channel`, `Publisher::with_statement` and `Client::report`.
- `lab rows` measures named workloads, and exits 1 below their floors. `lab bench` says when the rig was the limit.

### Changed and fixed

- An edge that starts is not healthy until it has reached a core relay, nor a new relay until it can take names.
- `publish` takes far fewer round trips, and makes a pack's delta several times faster.
- `publish` hashes its sources again before the commit, so a build that is overwritten meanwhile is never mixed with the next.
- `ls` no longer counts a release's neighbours as its files, and those can be retired while it is live.
- `retire` needs no edge. `retire --older-than` is not misled by a wrong date or a full history.
- `retire --now` also erases a file from shared trees, second copies and unfinished uploads, and deletes the deltas from a release.
- `key resign` takes over the old key's expiries. With `--trust`, that key's retires can still be undone.
- `key undo` finds a thief's names that `key resign --trust` has signed, and puts back expiries.
- Racing publishes cannot pass a quota together, and one publisher cannot fill a disk that others share.
- A channel's moves give their history back, so live video no longer uses up the quota.
- An origin takes any number of slow uploads at once, and repairs from a distant peer without BBR.
- A replica whose disk fills stays up, and goes on by itself once 32 MiB are free.
- `update` plans a large game and installs many files faster, writes nothing when there is nothing to do, and follows a rollback that retires its release.
- `update` works in containers, on disks without locks, and behind slow virus scanners. Run as root, it leaves the install to its owner.
- Progress never falls within a step, and `bytes_downloaded` includes what came twice.
- `usage` counts one download for each finished `update` or `get` of a release, and none for a dry run.
- `registry backup` has the figures of `usage`, and a restore brings them back.
- A full edge refuses a newcomer, and no longer resets an HTTP response that is being read.
- A distant HTTP download that has begun seldom stalls when a flood displaces its acknowledgements.
- A crowd of HTTP players no longer overwhelms an edge's receiving CPUs. More players get in beside bots at their address.
- HTTP knows more content types, and an invalid `Host` gets 400. Through a channel, the address's extension decides the type.
- `node --take-over` tries the new settings before the running process stops.
- An idle relay's `/healthz` notices frozen parents. `status --check` passes while a drained edge is switched off.
- `status` and the live page no longer take a crowd at one address for a flood.

## 0.3.1

This version only fixes bugs.

### Upgrading

Nodes are upgraded one at a time, and launchers of 0.3.0 and 0.2.0 keep working. From 0.2.0, also take the steps under 0.3.0.

1. **Check.** `ridgeline status --check` must pass. Take a `ridgeline registry backup`. With 0.3.0, mind its path: it replaces any file.
   Expel replicas that are gone for good, or were never installed. Read the tables below.
2. **Prepare the hosts.** Install the new program and `ridgeline@.service`, and run `systemctl daemon-reload`.
   - On each replica's host, run `install -d -o ridgeline /etc/ridgeline/ID/learned`. A replica notes the others there, so that old seeds
     cannot mislead it after a lost disk. One that cannot write there warns, and runs on.
   - On a relay's or an origin's host with four cores, run `ethtool -L eth0 combined 2`, now and at each boot. It may reset the link,
     and some drivers allow it only while the node is stopped. `status` says if a host lacks [room to receive a flood](../docs/guides/floods.md#room-to-receive).
3. **Restart** the registry replicas, then origins, then edges, then cores, waiting for each one's `/healthz`.
   An edge's process of 0.3.0 that is handing over can answer 503 for a name that is published just then.
   Until its core and the replicas are upgraded, an edge serves nothing while its catalogue is over 8 s behind.
   Until its cores are, it can answer 503 for what it has not cached during a `key resign`, as 0.3.0 does.
4. **Upgrade the publishers and the operator's machine,** load the new `alerts.yml`, and restart `watch`. If a replica was ever expelled,
   run `overlay sync` once. While no origin is upgraded, the new `retire --now` of a held or revoked release exits 1. Until a majority is,
   `retire --undo` needs a publisher's key.
5. **Ship new launchers.** With 0.3.0, a stolen key can delete a player's files outside the install, and `get` and `update` can exit 0
   with a wrong result.

Control links have a level 2, which each pair of nodes settles for itself. New state is in new files or tables, which 0.3.0 ignores.

### What changes for operators

| Changed | If it affects you |
|---|---|
| An overlay's only replica waits after its machine reboots | Run `registry recover --force`. A restart of the process needs no such step |
| After a power cut, replicas also wait for drained and joining ones, even one that was never installed | `/healthz` names them, and [what to do](../docs/internals/registry.md#starting) |
| An empty replica joins a sole voter, as after a recovery, only once every replica in its seeds has answered | Expel those that are gone for good, and give it the new `seeds.toml`. `overlay apply` expels them itself |
| A replica exits on one I/O error in its catalogue, and a relay or an origin fetches its copy again | [Replace the disk](../docs/runbooks/failing-disk.md) |
| `registry found`, `restore` and `recover` run only as the data folder's owner | Use `runuser -u ridgeline` |
| Nodes follow no restore or recovery on an expelled replica, or under a replaced key | Use a current replica |
| `registry backup` replaces only an earlier backup or an empty file | Choose another path |
| A node takes other users' permissions off its data folder | Run backup jobs as its owner, in its group, or as root |
| A relay or origin on 3 to 11 cores has fewer workers, such as 2 of 4, so that it can receive a flood. One that its workers limit serves up to a third less in peace, or half on 3 cores | Add cores, or set `serve.workers` |
| An edge's default `serve.connections_max` follows its memory: 3,072 on 1 GiB, 12,288 on 4 or 8 GiB, and 32,768 from 22 GiB. For a crowd, its memory cache shrinks to as little as a quarter | Give it more memory, or set the limit |
| A full edge takes up to a sixteenth more connections than that. A newcomer then takes the place of a download whose network holds over twice as many | Leave it the descriptors |
| An edge whose catalogue is over 8 s [behind](../docs/internals/relays.md#when-the-catalogue-is-behind) fails `/healthz`, serves only names that the registry vouches for, and declines a hand-over | Let it catch up, or use a plain restart |
| A successor that does next to no work for 60 s is killed, and the old process serves on | On a very slow disk, use a plain restart |
| A request waits 8 s for the registry, and then gets 504. It got 503 after 4 s | Allow for that in time-outs |
| An origin that is new, or has lost its index, fetches the whole catalogue | Leave room for it until it has compacted its copy |
| Uploads get a quarter of an origin's memory, from 128 to 512 MiB | Give it 2 GiB for the most |
| After a restore or a lost index, trees with no name stay for `origin.hold_seconds`, and count against the quota. So may those that were purged before an origin heard of a restore or recovery | `publisher abort-uploads` frees them |
| `overlay expel`, `rotate` and `apply` refuse to give up the last copy of content, the registry's majority, or the last serving core or edge, and so does `drain` of an edge. With the root key offline, no origin is expelled | Add `--force`, as for a stolen node |
| `overlay sync`, `apply` and `submit` hold an origin's expulsion back, and exit 5, while it may have the last copy | Run it again, or add `--force` to `expel` or `submit` |
| `overlay expel`, `apply` and `sync` wait until an expelled replica has lost its vote, and exit 5 if that takes 20 s | Stop the replica only then |
| `overlay export` refuses a folder that holds a private key which is not for its user, `export publisher` one whose `keys` setting leads outside it, and `export launcher` a region with no edge. `up` refuses a real overlay's folder | Use a new folder |
| `status --check` also fails if a role or a group in use has no node, or an expulsion or a node's new key is not in force | It names the cause. For the last, run `overlay sync` |
| All links of one key share 512 connections and 16 costly requests on each port. A revocation needs neither | Give each build farm a key |

### What changes for publishers

| Changed | If it affects you |
|---|---|
| A single file needs `--public` beside a secret one, or on its channel. So does a release after a rollback from a secret one | Add `--public` |
| `publish --secret` is refused while any file under the name is public, as an unfinished publish leaves them | Retire them, or for a trailer add `--allow-public-files` |
| `publish --secret --channel` refuses to put a single file in the place of a release, or the other way | Add `--allow-kind-change`. Players then need `--replace` |
| `publish` leaves out `.ridgeline-local`, at any depth, and `update` refuses a release that has one | Rename it |
| On Unix, a `chown`, a `chmod` or a passing hard link of a source during its publish counts as a change | Repeat the publish |
| `publish` exits 5, not 1, while another publish has the folder | Try again |
| `publish --channel` logs its start, which doubles the history that a live stream takes | Add `--if-at`, which logs none |
| A command of 0.3.0 or older is refused if one batch of its names is under more than 65,536 folders | Upgrade it |
| No channel is set above a live name, and no name is bound or brought back in front of a channel's file | Retire the name, or delete the channel |
| A folder's key moves no channel once 3/8 of its publisher's history is used | Use the publisher's own key |
| `key undo --since` needs a time that ends in `Z`. It refuses one that is later than all that the stolen keys did, and a span that begins later than its last run | Give the earlier time in UTC, or an entry number |
| `retire --now`, `--free` and `key undo --discard` take only names that are known to be the release's. Under a revoked key, those are the files that share its manifest's tree | They list the others, and exit 1. Name those yourself, or give `--recursive` |
| `retire RELEASE --now` refuses while a live or held release inside it needs one of its files | `--recursive` deletes both |
| `retire FILE --now` of a retired release's file also deletes that release's blocks and deltas, which have copies of it | Publish that release again if you need it |
| `retire --now` says "withdrew", not "deleted", while [anything may have the bytes](../docs/guides/retire.md) | Read `bytes_kept_by` and `bytes_may_be_on` |
| An undo needs a majority of origins. `retire --undo` also signs live names under a revoked key, and exits 4 for those that are not in the record | Publish or retire them |
| Only the nearest expiry acts on a name, even once its key is revoked. A release or file with one at its own name never expires | Read what `expire` lists |
| `expire FOLDER --never` exits 1 if only a folder above has an expiry. Inside another key's expiry it takes the root key | Give a span |
| Rust: `ridgeline_publisher::Error` has more variants | Follow the compiler |

### What changes for launchers

| Changed | If it affects you |
|---|---|
| A file that 0.3.0 installed is displaced, not deleted, when a release drops it, since it may be a mod. So is one that the player had before a release bundled it, also when that is replaced | Delete the paths in the JSON's `displaced` to get the space back |
| `update` refuses a release with two names that the disk takes for one, and an empty path for the install | Rename one; give `.` |
| An update proves its release's key again before it ends, so it fails if it has lost every edge by then | Repeat it. It keeps what it has staged |
| With no secret, `get -o -`, `get --range` and `ridgeline_read` fail for a secret name. They gave its encrypted manifest | Give the secret. To copy the encrypted bytes, use HTTP |
| A secret download that 0.3.0 left as `NAME.ridgeline-partial` starts again | Delete that file |
| C: the work goes on while a progress callback runs | Allow for a cancel that comes too late |
| Rust: `SecretFile::find` fails with `NotFound` for an absent name, where it gave `None`. `limits::DENIALS_NEEDED` is gone | Treat that error as you did that of the look-up that followed |

### What the fixes cost

Installs, updates and repeated publishes take up to half as long again, and relays serve as fast as before.

| Where | Cost |
|---|---|
| Publishing | It goes at the pace of the furthest replica that is up: 4,000 files take about 30 s at 400 ms with 2% loss, and took 2 s. While that one catches up, small publishes share about 8 KiB/s of the log |
| The registry | Two syncs for each commit and each save of `usage`, and one more round trip for a change of over 16 KiB. A start after a power cut takes 3 s longer. A flood of the leader's publish port can move the lead |
| Commands | A repeated `publish`, and an undo, have the origins read everything back. `retire --now` can take 5 s longer, and a change of nodes 2 to 10 s. Of two publishes of one release at once, one reads its build twice, and its channel may get no chain of deltas |
| Opening a name | A round trip to a second edge, which is in the next region if an edge is alone in its own. Up to 1 s for a name that is under a second old, and 3 s for "not found" beside a frozen edge |
| Updates | One from a far edge takes about a tenth longer. Each file is read before it is replaced. The first update after the upgrade reads the whole install, and on FAT and exFAT every one does |
| Links between nodes | A handshake every 5 s for each relay and origin, and two more idle links for each edge. Asking a second parent for a late page can take a sixth of a slow line. Pages yield to other traffic that keeps a queue full |
| Floods | Near plain HTTP players may get up to 6% less in a flood that overruns nothing. `lab bench` times a cold row only once the flood has its rate, so it reads lower |

### Fixed in the registry

- Old or empty disks on a minority of replicas could lose acknowledged publishes and revocations on all of them, or make origins
  delete live content. A lone replica's old disk was not refused, as 0.3.0 said it was.
- A restore brought revoked keys back. Cores and origins now give the registry the revocations that it lost. `restore` and `recover`
  take `--above-era`, for when an earlier restore ran on a host whose date was ahead.
- An expelled replica could make honest ones exit at every start, or take over the relays for good. A reinstalled first replica could found a
  rival registry, and one that was cut off while others were added refused their leader.
- A stolen core, edge or key, or an expelled node, could stop the registry or the cores, fill their memory, or block its own
  revocation. So could very deep names, and a flood from a few addresses with no credential. An origin could end another group's holds.
- A leader kept the lead, and stopped changes or delivery, if its disk hung, it was behind a firewall, or it reached only a minority of five.
  Draining a replica just after another's crash, or while another's disk hung, stopped the registry.
- One large publish between far replicas blocked every change, revocations included. With one far replica, a leader's crash after large
  publishes stopped delivery for up to two minutes.
- A damaged log could drop its last entry in silence, and rot in the catalogue's hashes went into proofs and backups.
- Replicas could decide `channel set` differently. A retire or `channel delete` that had exited 5 could land a minute later, over an undo.
- An expiry could take the files of a live release, ignored a longer one inside its folder, and stopped for long after an outage.
- `registry recover` reset the ages of names, and in an upgrade from 0.2.0 shut the older replicas out.
- `usage` was lost by replacing the replicas, by old, empty or full disks, or by a false report. It counted a small update or a secret `get` two or three times.
  A replica kept memory that it had freed.

### Fixed in origins and relays

- Origins deleted live content behind a false compaction, after a restore, and on restoring one backup after another.
- Origins kept purged content if they were down during a compaction, or its publisher had left their group. So could relays' caches.
- An odd upload crashed every origin of a group, and a folder's key could hold up the game's uploads. Uploads could take 1.2 GiB of memory
  on any host, and concurrent ones all saw the same room in a quota. Rot at a different place on each origin was never repaired.
- An origin copied trees slowly over a far, lossy path whose route named CUBIC. Links between origins now use BBR, unless the route locks its choice.
- An edge that was away or behind served retired names, and a retire missed downloads that had begun. A relay served a revoked key
  after many jumps of its date, or after a crash and a restore.
- Replacing a key gave 410 for a live name, and broke downloads. A hand-over answered 503, outgrew a small host, or left the node down.
- Far and slow nodes stopped following the catalogue, and a large publish could stop such an edge. An empty edge could not start once a
  compaction's signer was expelled, and edges never returned after a restore from before their cores.
- One core could hold downloads up, or make an edge useless, and a stolen replica could make relays refuse a publisher's key for good.
  A relay could shun an honest parent, or answer 503 although a parent was back.
- Three addresses could lock everyone out of an edge. One bot put its whole /24 in debt, shut out the players at its address, or made new names fail.
- Begun downloads starved in a crowd of slow players, and stalled ones took an edge past its host's memory. A request that waited over 10 s for
  its first turn was reset, and so was a reader who slowed down.
- `/healthz` said `ok`, or nothing, with an unreadable catalogue or with syncs that failed or hung. A node whose log was on a hung disk or a full pipe
  stopped working. `status` missed a lost congestion control. Another local user could hinder a node's start, or its filter.
- Under the flood, a warm edge on four cores and a flooded core keep [more of their speed](../docs/performance/flood.md), fewer plain HTTP downloads fail,
  and a lease is less often lost before Linux 6.15. `lab bench --as-installed` sets a server up as the guide does.

### Fixed in publishing and operating

- `registry backup` could overwrite the root key, and an export leave a private key. `overlay expel` or `sync` could remove the last copy of content, and
  `apply` or `rotate` stop delivery.
- A forgotten `--secret` could publish in the clear, and a rerun with it left the first run's files public.
- `publish` could mix two builds that have the same lengths and times, and cut short a secret file that was still growing.
- Running `publish` again said "already published" of content that was gone, and could overwrite a rollback. It now mends what origins lack.
  A release that is published again gets its deltas back, and those of `channel set --delta` form a chain. Publishing a held release again left an
  unfinished upload, and two publishes of one release to different channels could conflict.
- A publish, `key resign` or an undo could leave a release without its files, and a rerun did not finish an interrupted `retire` or undo.
- `retire --now` and `key undo` could delete names that they were not asked to, as could `--older-than` on a host with a wrong date.
  `retire --now` said "deleted" of bytes that stayed. `publisher abort-uploads` missed a publisher's earlier groups, which it now reaches with the root key.
- `key undo` could sign a thief's release. A thief could put names beyond it, with a second key or through the owner's expiry. `key revoke` now lists the
  expiries that it stops.
- A stray name could hide a file of a channel's release over HTTP. A folder's key could fill the history with rollbacks.
- `overlay submit` did not deliver a revocation behind files whose replicas were gone. Commands that ran at once could overwrite each other's outbox
  file, and an expulsion could lose to a `rotate`. `publisher set` was dropped after the date had gone back.
- An operator's folder from a backup could not expel a node that had changed, or readmitted an expelled one. Exporting again dropped a folder's own
  settings, or put an older key in use. A copied file in `members/` kept an expelled node in exports.
- `status` was wrong with closed metrics. It, `watch` and the alerts missed content that no origin had, a group with no origin, and that only a drained edge
  served. An expulsion that had timed out was shown as done.
- A key with Windows line ends in `RIDGELINE_KEY`, a secret's file with a comment, and a ticket key with stray white space were refused, as was
  `channel show` with no key.

### Fixed for players

- A release could delete or write files outside its install, or block its own rollback, through other spellings of a name.
- `update` could install a release that had been revoked meanwhile, undo a later update, leave a file out, or lose a player's edits,
  links and mods. A secret single file on a game's channel deleted the game.
- Two `get`s to one path could leave wrong bytes, and `ridgeline_read` could give those of a freed name. `get` lost a file's mode,
  a power cut could undo it, and `-o /dev/stdout` added its report to the bytes. `verify` passed hard-linked files with the wrong mode.
- A secret file could be read as its encrypted manifest, and a `SecretReader` lost bytes after a cancelled call. A secret that was forgotten during
  a read still opened that file.
- One lying edge could deny a name, call it revoked, serve a retired one or hold a download. A second edge now
  [confirms](../docs/internals/client.md#what-the-player-checks) each denial and each name that is opened.
- A false delta or manifest could abort or stall every later update. Many calls at once, or a runtime with few blocking threads, could hang for good.
- On a slow line a pause or a kill lost up to 32 MiB, and frequent ones all progress. A paused call could not go on at once, a lifted rate limit
  left a download waiting, and after `key resign` an update took twice its limit.
- An update that fits was refused on a disk that had filled up, or beside its own preload. A preload failed if a release that it skips was retired meanwhile.
- Downloads failed behind a proxy that closes its connections unannounced, and with a dead IPv4 route.

## 0.3.0

### Upgrading

Nodes are upgraded one at a time, and 0.2.0 launchers keep working. From 0.1.0, also take the steps
under 0.2.0.

1. **Check.** `ridgeline status --check` must pass. Take a `ridgeline registry backup`. Expel replicas
   that are gone for good, since the registry's new rules wait for every replica.
2. **Prepare the hosts.** Install the new program and the files under `packaging/`, and run
   `systemctl daemon-reload`. `ridgeline.nft` replaces hand-copied `notrack` rules, which broke path-MTU
   discovery behind a firewall. Then go through the table below.
3. **Restart** the registry replicas, then origins, then edges, then cores, waiting for each one's
   `/healthz`. A replica rebuilds `names.redb` at its first start. Each
   relay drops its disk cache and fetches it again, so do not upgrade just before a launch. There is no
   way back for a replica once all are upgraded, and a relay or an origin goes back only with an empty data folder.
4. **Upgrade the publishers**, load the new `alerts.yml`, and restart `watch`.
5. **Ship new launchers.** A 0.2.0 launcher can install a revoked thief's release from a preload, and
   can be served a retired name by one lying edge. Both fixes are on the player's side.

| Changed | If it affects you |
|---|---|
| `node.toml` has a version 2, in which `[udp]` is `[serve]`, `udp.threads` and `http.workers` are `serve.workers`, and `connections_max` is in `[serve]`. Version 1 still opens | Use the new names in newly issued files and in the lab's `--set`. A 0.2.0 node cannot read such a file |
| `udp.offload`, `relay.offload`, `http.nice`, `udp.loss_percent` and `filter.connections_per_address` are gone | Delete them when you set `version = 2` |
| `--loss` really drops packets, and the lab's default is none | It needs the `lab` feature, `nft`, and root or `unshare -rn` |
| A replica's `catalogue/` has sparse files | Copy it with a tool that keeps holes |
| `/metrics` answers only loopback and private addresses | List others in `node.metrics_readers` |
| Workers, caches and the uplink's rate are sized from the host | Where nodes share a host with no cgroup limits, set `serve.workers`, `relay.memory_mib` and `relay.disk_mib`. They were 1, 1024 and 4096 |
| Large reads of the disk cache bypass the page cache | Raise a small `relay.memory_mib` |
| A drained edge fails `/healthz` | Nothing: load balancers now leave it |
| A new overlay's registry is founded only with the `founding.permit` from `overlay create` | Under systemd, or for an overlay that 0.2.0 created and never started, run `registry found node.toml` once |
| A lone replica that comes back from an old disk is refused | Run `registry recover` |
| A publisher with a secret release must confirm a public one, unless it follows a public one on its channel | Add `--public` |
| `publish` refuses a file of 64 hex digits alone, unless it has a checksum's extension | Add `--allow-hex-files` |
| `publish --channel` exits 1 if the channel has moved since it began, or since the name was first published | Add `--if-at`, or use `channel set` |
| `key undo --since` also decides which names are the thief's | Read the dry run. Names from 0.2.0 have no date, so give an entry number from `ls --json` |
| A key that is limited to a folder adds nothing once its publisher's quota is half full | Raise the quota |
| Origins read back the bytes that a publish shares, and those that `key resign` signs | Allow for that time |
| A launcher's `region` is a hint, and one with no edge is an error | Correct or delete it |
| An HTTP/1.1 request with no `Host`, or two, gets 400 | Fix hand-written probes |
| Where replicas are over 10 ms apart, a single file that was retired under 2 s ago may still open | Nothing. Releases, channels and "not found" are as fresh as before |
| `relay_hits` counts segments that were not fetched for their reader. `filter_drops{reason="blocked"}` and `filter_host_tcp{event="reset_sent"}` are gone | Update dashboards |
| An HTTP client that closes its sending side counts as gone, and gets 503, if its first bytes take over 1 s | Keep it open |
| Every `RIDGELINE_LAB` switch needs a build with `--features planted-bugs` | Build so for the lab |
| On a full edge a plain HTTP download may pause for 3.75 s between turns. 504 comes after 8 s, not 5 | Allow for that in time-outs |
| A full disk is `RIDGELINE_DISK_FULL` (7) in C and `Status::DiskFull` in Rust. It was 1, as the command's exit code still is | Handle it |
| `Via::Udp` and the link `crates/ffi` are gone | Use `Via::Direct` and `crates/player/ffi` |
| `benches/overload.sh` takes a pattern of rows | See its `list` |
| Rust: `RegistryClient::log`, `Release::download_chunks` and `Publisher::check_no_keys` take other arguments, `Outcome` has two more fields, quotas are `Quota`, and `ridgeline_client::limits` has other constants | Follow the compiler |

### Wrong answers, losses and leaks that are fixed

- `update` could install a revoked thief's release from a preload, and `verify` passed one that was
  retired. What is on a player's disk is now checked against the release as it is bound at the time.
- A failed `update` could leave the new release installed. Once its files are in place it exits 0, and
  what fails afterwards is in `warnings`.
- A wiped replica with old seeds could found a second registry, which then replaced the real one. One that
  runs alone, from a disk that predates the others, now gives way as soon as they call.
- `key undo` could delete names from before the theft, and a thief could defeat it. It now takes several
  keys, and brings older names back with no source files.
- A retire or its undo could leave a live release without a file.
- A publish could be acknowledged on a rotten copy, and a slow or repeated one overwrote a rollback.
- A relay with a full or read-only disk served retired or revoked content, and said `ok`. Every role now
  reports such a disk, and a relay stops serving what it cannot vouch for.
- One lying edge could serve a retired name. That now takes a player's two edges.
- `retire --now` left content in relays' caches, and making a delta left plaintext in `TMPDIR`.
- A full quota blocked rollbacks.

### Players

- A player finds its nearest region by measuring. All players of a region take the same stripe of a file
  from the same edges, so caches add up. A download uses up to four edges, and leaves a dark region in
  about two seconds. `[edge_sizes]` gives large edges more; 0.2.0 launchers refuse that table.
- The first byte waits only for the nearest registry replica.
- A preload survives a late patch, and is deleted when it is of no more use.
- Behind a proxy that passes no tunnel, the client uses ordinary requests and still verifies. An empty
  `HTTP_PROXY`, `DOMAIN\user` and host names with A and AAAA records work.
- `update --dry-run` says how much room it needs.
- Progress goes on from where a pause left it, and a huge file opens in two round trips.
- Once an edge seems to lose its asks, as in a flood, a player asks further ahead.
- C: `ridgeline_set_region` is new, and a rate limit reaches running
  calls. Rust: `Client::{usage, members, is_revoked, set_region}` and `Config::line_rate`.

### Relays

- A node loads a TCP congestion control of its own (Linux 6.10 or later), which makes few, large sends
  and does not take a flood's losses for congestion. Otherwise it uses BBR. `status` says what a host lacks.
- One scheduler charges each payer for what it causes, and serves the least served. It replaces the
  classes and the block list: a debtor is rationed, and nobody is blocked. Behind a proxy, all players
  with no ticket are one payer. Addresses that have only wasted share one ration, however many they are.
- XDP answers SYNs itself only in a real flood, and only on a path where its replies have arrived.
- A slow player holds memory only for what it is about to take, and no worker waits for a
  disk. Its misses pass by a full memory cache, in up to 128 KiB outside `relay.memory_mib`. `relay.touch_memory`
  helps in a virtual machine.
- Where every core has a worker, each keeps to its core and serves the connections that arrive there.
- HTTPS offers TLS 1.2. HTTP/1.0 works over TLS, a range of an empty file is ignored, and plain HTTP gets
  503 only if it would wait 20 s.
- Ticket keys may be several in one PEM file, a lone JSON Web Key, or saved with a byte-order mark or a
  padded modulus. A ticket's `sub` may be a number, and its `alg` `Ed25519`.
- On Linux 6.15 or later, nodes repeat a lost packet at least once a second, so a flood seldom costs a lease.
- Time-outs follow the measured round trip, so nodes may be 400 ms apart. A core fetches from its own
  region's origins first, so those carry all of that region's misses.

### Operating

- `node --take-over`, and SIGUSR2 under `--supervise`, restart an edge with no connection refused.
  Slow downloads get all of `drain_seconds`.
- Relays and origins compact their catalogues to live and held names, and replicas compress the rest, and their
  backups. A name's share of the history quota is freed when its hold ends, unless that was under 0.2.0. An alert comes
  when a quota is 80% full.
- `expire` gives a folder's names a lifetime, once every replica is upgraded. `retire --older-than` does it once.
- `usage` and the live page show bytes and downloads by publisher and release. `serve.access_log` is new.
- `overlay apply` makes the overlay match a layout file. `status` and `watch` learn of new nodes, and
  `watch` serves Prometheus's targets and the edges in service.
- `channel set` says what players will download, and `--delta` makes the missing delta.
- In the lab: `--real-players`, `lab check --aim`, `--apart` and `upgrade`, `lab load --launch`, `--joined-frames`, `--target origin`,
  and seven more kinds of attack.

## 0.2.0

### Upgrading

The wire protocols have changed, so a 0.1.0 node, publisher or launcher cannot talk to a 0.2.0 node, or
the other way round. All nodes switch at once. Keys, settings, stored content, disk caches, backups and
players' installs carry over as they are.

1. **Prepare the launchers.** A 0.1.0 launcher cannot fetch anything after step 5, not even its own
   replacement, and a 0.2.0 launcher cannot before it. So first ship a launcher that holds both
   versions and runs the old one when the new one reports "unavailable" (exit 5). For players who
   miss that, publish the new launcher as a single file: a browser or curl can fetch it throughout.
2. **Prepare the hosts.**
   - Open each origin's, core's and edge's data port (7402 by default) for TCP, to whoever may reach
     it by UDP. Let cores' control ports admit cores and origins.
   - Turn [connection tracking](../docs/guides/floods.md#setting-up-a-host) off for the nodes' ports, or set
     `[filter] xdp = false` in step 4.
   - Allow disk on origins for retired content, which now stays for 7 days.
   - Have load balancers go by the status code of `/healthz`, not by its text.
3. **Check.** `ridgeline status --check` must pass. Take a `ridgeline registry backup`, and pause
   publishing.
4. **Install** the new program and the files under `packaging/` on every host, as in the
   [operator's guide](../docs/guides/deploy.md#setting-up), and run `systemctl daemon-reload`. Restart nothing
   yet. Behind NAT, set `node.admin_bind`. `ridgeline node --check node.toml` checks a node's files.
5. **Stop every node, edges first, and then start them all.** An edge takes no new downloads once it
   has SIGTERM, but lets HTTP responses run on for up to `drain_seconds`; SIGINT stops it at once.
   Every registry replica must come back before delivery resumes. To keep a way back, snapshot the
   registries' and origins' data folders while they are stopped: 0.1.0 refuses a folder that 0.2.0 has
   used. Cores and edges can go back with empty ones.
6. **Check again** with `ridgeline status --check`, load the new `alerts.yml`, and restart `watch`.
7. **Upgrade the publishers**, and resume publishing. One that is still at 0.1.0 exits 5 with
   `NoApplicationProtocol`. The tables below list their new defaults.

**What players notice.** Nothing is delivered from the edges' stop until the nodes are healthy again,
which is about a second after they start on a small overlay. Responses that are still open
when an edge stops are reset. Browsers, curl and video players then carry on with the same URLs, and a
0.2.0 launcher resumes the downloads that 0.1.0 began. A launcher of the other version gives up after
its timeout, 20 s by default, with exit 5 and "it answers with HTTP status 426". It leaves the install
as it was.

### Building

- The lab's planted bugs need the Cargo feature `planted-bugs`. No default build can be made to skip
  verification. Add `--features planted-bugs` to use `lab check --plant`.
- Crates are grouped by who runs them. `crates/client`, `crates/install` and `crates/ffi` are now under
  `crates/player/`, so change `path` dependencies and C include paths. `git` dependencies are unchanged.
- `lab sim --origins` simulates origins, and `lab check nic` checks the promises with XDP on.
- In the lab, `--rig nic` measures behind a stand-in for a network card, and `lab overload` sends
  surges of players. `lab scale` uses files of one segment unless given `--popular-segments`.
  `lab relay alone`, the `no-gro` server of `lab peers`, and `lab bench --no-gro` and
  `--datagram-bytes` are gone with the datagrams.

### Registry

- Five replicas could lose an acknowledged change, and then differ, when one lost its disk during a
  partition. An acknowledgement or vote no longer counts once its sender may have forgotten it.
- A replica whose process restarts no longer waits for a majority of the *other* replicas, so two of
  three carry on. It keeps a small file in `/dev/shm` for this; in a container, mount the host's.
- When all five replicas have rebooted, all five must be back before the registry resumes, not four.
  Four cannot rule out two old disks. If one is gone for good, use `registry recover`.
- Rounds and requests get through when the leader is out of reach, by way of any other replica, and
  rounds also by way of another core. Let cores' control ports admit cores and origins.
- A frozen leader or parent delays a new player by about half a second.
- `ridgeline_registry_leader` is 0 on a leader that has lost its majority. A single replica is healthy.
- A pause of a relay's virtual machine counts against its lease.
- Cores that start far behind copy the catalogue from each other.
- `status` lists the replicas that can reboot. The sample layout has five.

### Keys, channels and retiring

Each registry replica rebuilds its index of names at its first start.

| Change | If you relied on the old behaviour |
|---|---|
| Origins hold retired content for 7 days, and publishes are refused while more than a quota's worth is held | Allow disk space for it, lower `origin.hold_seconds`, or use `retire --now` with the root key |
| `retire` of a release leaves what was published separately under its name, and reads the manifest from an edge | Add `--recursive` |
| What a publisher adds to the catalogue counts against its quota, from the upgrade on | Watch `HISTORY` in `publisher list`, and raise the quota |
| `key resign --all` exits 1 if it leaves names under a valid key, or if a later key exists than the one at hand | Add `--trust KEY_ID`, or name the one key to replace with `--from KEY_ID` |
| A key cannot take a name over from a later key that is still valid | Sign with a new key |
| `channel set` refuses to go between a release and a single file | Add `--allow-kind-change` |
| Nothing new can be published under a channel that points to a release elsewhere | Choose another name, or delete the channel |

- `retire --undo` brings a retire back with no upload, and `ls --held` lists what it can bring back.
- `channel log` lists a channel's moves with their keys, and `channel delete` frees a channel.
- `key undo` reverses what a stolen key did. With the root key, a thief's names can be freed.
- `key revoke` says what it took offline.
- A publisher's key can come from `RIDGELINE_KEY`, be limited to a folder, and be exported alone.
- A publish of more than 4,096 names is no longer refused halfway.
- Replicas compare their state, and check their index as they read it. One that is wrong signs nothing
  and mends itself.
- Retired names no longer slow a node's start, and `ls` no longer keeps the names in memory.
- `overlay` warns of a registry or an origin group that cannot lose a node.

### Origins

- A store from 0.1.0 opens as it is and gets new headers in the background.
- Bytes that a publisher has stored before are not sent or stored again, also where they have shifted
  inside a large file.
- **Retired content stays on origins for 7 days**, so allow disk for up to three times each quota. To
  free it at once as before, set `origin.hold_seconds = 0`.
- The quota of bytes counts what origins store, unfinished uploads included, and not the lengths of
  names. So does `bytes` in `publisher list --json`; the old figure is `published_bytes`. A publish
  over that quota is refused by the origins, as `Error::NoMajority` in Rust, and so `--dry-run` now
  needs to reach them. `publisher abort-uploads` frees unfinished uploads.
- Replacing disks in quick succession could lose everything: an emptied origin looked whole for a
  moment, and receipts outlived their disk. An origin is now unhealthy until it has compared its disk
  with a current catalogue, and each start voids its earlier receipts.
- An index that is found damaged while an origin runs is rebuilt from its own disk.
- Overlapping `publish` calls of one `Publisher` take turns, and small ones share an upload.
  `Item::copy` gives stored bytes another name without reading them.

### Publishing and installing

`publish` has new defaults:

| Change | If you relied on the old behaviour |
|---|---|
| It refuses a file that holds a Ridgeline private key | Use `--exclude`. If an earlier release holds a key, revoke that key |
| It leaves out `.git` and the like | `--exclude '!.git'` puts it back. A release that was published with it needs this to be published again |
| It refuses a build with no files | Add `--allow-empty` |
| It refuses to move a channel between a release and a single file | Add `--allow-kind-change` |
| It refuses names that Windows cannot hold in a build with an `.exe` | Rename them, or add `--allow-non-windows-names` |
| It fails if a file is added to the folder meanwhile | Let the build finish first, or `--exclude` the path |

So has `update`. Installs made by 0.1.0 need no conversion.

| Change | If you relied on the old behaviour |
|---|---|
| A shipped file that was changed is kept in `.ridgeline/displaced`, also by `verify` | Delete the paths in the JSON's `displaced` to get the space back |
| It refuses to replace one game by another, and so does `get` into an install | Use `update --replace`. An install from 0.1.0 has no record of its channel, so it needs the flag once if its next release shares little with it |
| It follows a link that the player left in place of a moved folder | Delete the link to have the folder installed in place again |
| `verify` exits 0, not 3, on an intact install of a retired release | Run `update` to learn whether there is a newer one |
| The C library gives `RIDGELINE_BAD_ARGUMENT`, as the command exits 2, for a folder with no install and for a channel that points to a file | Test for that status in place of `RIDGELINE_ERROR` |

- `publish` takes `--exclude`, and refuses at once whatever the folder's listing shows to be hopeless.
- `update` checks the disk before its first change, takes its changes back after an error, and works
  across mount points and on NTFS.
- The command and the C library build for Windows, and the release archives hold them.
- A build with `--no-default-features` holds no attackers. For `demo`, add `--features demo`, or keep
  the archive's `ridgeline-demo` beside the program.

### Deltas and secrets

- `publish --channel` also publishes a delta from the channel's release, and prints what players will
  download. It reads that release from an edge, and takes longer; `--no-delta` does without.
- First installs come in large compressed frames.
- `update` takes `--dry-run`, `--download-only` and `--limit-rate`, and the libraries have the same.
- `secret new` and `--secret` keep a build's content and file names from all who lack the secret.
- New releases have format 2, which 0.1.0 cannot read. Releases and installs of 0.1.0 work unchanged.
  Publishing a folder again under a name that 0.1.0 gave it is refused as different content.
- `RELEASE/.ridgeline/pack` is replaced by blocks, so a compressible build takes about a sixth more of
  the quota.
- In Rust, `Draft` has moved to `ridgeline-draft`. `Draft::make` replaces `Draft::scan`, and takes a
  `Listing`, which `Build::list` or `Listing::read` gives.

### Transport

- **Content now travels over TCP**, in runs of up to 1 MiB, on the port number of each node's `udp`
  address. Open that port for TCP wherever it is open for UDP (7402 by default). Records and settings
  stay as they are.
- `--via udp` and `Via::Udp` mean the data port, and are now also called `direct`. `relay.offload`,
  `udp.offload`, `http.nice`, `gro` and `datagram_bytes_max` are accepted and have no effect.
- The same workers serve the data port and HTTP. Their number is the larger of `udp.threads` and
  `http.workers`: if you set both, raise `udp.threads` to their sum.
- `http.connections_max` now counts the data port's connections too, and its default is 32,768.
  `relay.memory_mib` now bounds the cache with its tables.
- `up --loss` and `udp.loss_percent` hold sends back as a loss would, and drop no packet.
- Set `udp.uplink_mbit` on edges, so that shares and tickets hold when the uplink is full.
- Past its capacity an edge refuses new downloads at once (503 with `Retry-After` over HTTP), and
  finishes those that it has begun.
- Disk caches written by 0.1 are still read. New files have the format `RLCACHE2`.
- Metrics: `ridgeline_udp_*`, `relay_pending` and `relay_crowded_out` are gone. Use
  `ridgeline_data_*` and `ridgeline_serve_*`: see the help lines in `/metrics`.
- Text is served with `charset=utf-8`, and every `If-None-Match` line is read.
- While edges say that they are busy, a download waits for three times its `--timeout`.

### Floods

- Nodes drop forged packets in the network driver with [XDP](../docs/internals/floods.md#the-filter), on Linux 6.9 or later. To
  get it, install the new `ridgeline@.service`, which grants the capabilities, and `ridgeline.sysctl`.
  Turn connection tracking off for the node's ports first, or set `[filter] xdp = false`.
- `ridgeline_filter_drops_total` replaces `ridgeline_udp_kernel_drops_total`, and `status` has an `XDP`
  column. Install the new `alerts.yml`: `RidgelineLanesFailing` and `RidgelineDropping` are gone.

### Health

- `status` and the live page begin with whether players are being served, and if not, since when and
  why. `status --json` has it as `delivery`.
- `/healthz` answers 200 `degraded: ...` on a relay that can serve only cached files, and 503 on an
  edge that reaches no core. A load balancer that matches the body `ok` should match the status code
  instead, or it will drop edges whose caches still work.
- Goodput counts only content. In `status`, the column `CONTENT` replaces `SENT`, and `FAILED` is new.
- The page shows failed requests and each kind of flood, says when its figures are old or the latest
  revocation is unknown, puts trouble first, and has scales on its charts.
- New alerts: `RidgelineNoEdgeServes`, `RidgelineOnlyCachedFiles`, `RidgelineRequestsFailing`,
  `RidgelinePastCapacity`, `RidgelineNodeUnhealthy` and `RidgelineFalseNameFlood`.

### Networks

- Launchers learn the current edges from the overlay and remember them in the user's cache folder.
  `edge_hosts` names a host to start from when every known edge is gone. A config file with only
  `[[edges]]` keeps to those.
- The client goes through `HTTP_PROXY` and `HTTPS_PROXY`, honours `NO_PROXY`, and shows its ticket on
  every transport. A ticket may have up to 8 KiB.
- A node may have an IPv4 and an IPv6 address, given directly or by a host name, any ports, further
  addresses that it calls from (`outgoing`, `overlay readdress`), and a `node.bind` address. Only a record
  with two addresses or `outgoing` has a new format: upgrade every node before you issue one. For ports 80
  and 443, install the new systemd unit.
- A node that is refused says why, and so does the node that refuses it.
- Tickets may be signed with RSA, ECDSA or Ed25519 keys, which `udp.ticket_key_files` reads from PEM or
  a JSON Web Key Set. `aud` may be an array and `exp` a fraction, and `nbf` is honoured. A ticket that is
  too long counts as none, and no longer fails a download.
- Certificates and ticket keys are read again every minute and on SIGHUP, which no longer ends a node.
  A certificate's expiry is a metric with an alert, and `node --check` checks the certificate.
- **Upgrade step:** behind NAT, a node with no `admin_host` no longer answers `/metrics` and `/healthz` on
  every interface, where players could read them, but only on loopback. Set `node.admin_bind` to let your
  monitoring in.
- A player leaves a slow edge for one that is twice as fast, and keeps its place at an overloaded one.
- `--via direct` and `Via::Direct` name the edge's data port; `udp` and `Via::Udp` mean the same.
  `Config::gro` and `Config::datagram_bytes_max` have no effect. `limits::READ_AHEAD_MAX` and
  `READ_AHEAD_MIN` count bytes, and the limits of the datagram transport are gone.

## 0.1.0

The first version. Every stored and wire format is at version 1.
