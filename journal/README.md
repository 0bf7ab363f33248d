# The journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry that has been
overtaken names its successor at the top. [bugs/](bugs) has a note on each bug, with its cause and cure. The manual in
[docs/](../docs) describes the product as it is today.

## Delivery and caching

| Decision | Today |
|---|---|
| [The edge's side of datagrams](datagram-edge.md) | Stands |
| [Datagrams take turns by what they cost](datagram-turns.md) | Stands |
| [A turn can end within a request](turns-within-requests.md) | Stands |
| [The cost of a burst, and of a miss](burst-cost.md) | Stands |
| [Level 2 of the data port: say it, so that nobody has to guess](data-port-level-2.md) | Stands |
| [Transport: TCP for all bulk data](transport.md) | Stands in part |
| [The player keeps the pace](receiver-driven.md) | Stands |
| [Cheaper players, and when they leave datagrams](cheaper-players.md) | Stands |
| [Sending to real players](real-players.md) | Stands |
| [Receiving is what a crowd uses up](receiving.md) | Stands in part |
| [Helpers work in shifts](helpers-in-shifts.md) | Stands |
| [A download goes on while its acknowledgements are lost](lost-acknowledgements.md) | Stands |
| [Earlier figures under floods](earlier-flood-figures.md) | Overtaken by [the manual](../docs/performance/flood.md) |
| [A queue for parents](parents-queue.md) | Stands |
| [Runs: one pool of memory, one worker, one proof](runs.md) | Stands in part |
| [Pieces: memory for slow readers](pieces.md) | Stands in part |
| [Passing pieces: what really stopped the crowd](passing.md) | Stands |
| [Ten thousand players on one worker](crowds.md) | Stands in part |
| [A launch on real machines](launch.md) | Stands in part |
| [A launch at full size: where the time goes](launch-at-full-size.md) | Stands |
| [A launch at full size, with a hand of edges](launch-with-a-hand-of-edges.md) | Stands |
| [Telling a stuck parent from a busy one](stalls.md) | Stands in part |
| [A region is one cache](a-region-is-one-cache.md) | Stands in part |
| [A cache is an edge whose parent is a launcher](caches.md) | Stands |
| [How launchers learn of mirrors](mirrors-record.md) | Stands |
| [When a launcher asks a mirror](mirrors-in-the-launcher.md) | Stands |
| [The own region first](own-region-first.md) | Stands |
| [What five real regions showed](five-regions.md) | Stands |
| [When a player leaves an edge, and how it learns of others](leaving-an-edge.md) | Overtaken |
| [Segments of 16 KiB, in trees of 1,024](segment-and-tree-size.md) | Stands |
| [Revoking bytes that HTTP has already handed on](http-revocation.md) | Stands |
| [A relay whose disk fails it](failing-disks.md) | Stands |
| [Caching: what a hit and a miss cost](caching.md) | Overtaken |
| [The cold path: paying less for fresh memory](cold-path.md) | Overtaken |
| [The datagram send path: copy, in long turns](send-path.md) | Overtaken |
| [Congestion control at the receiver](congestion-control.md) | Overtaken |
| [Links between relays: datagrams or TCP, and what to do with a bad parent](relay-links.md) | Overtaken |
| [What gives way first](what-gives-way.md) | Overtaken |
| [Addresses that a CDN can keep](mirror-addresses.md) | Stands |
| [A hand of edges](a-hand-of-edges.md) | Stands in part |
| [Shares and scouts](shares-and-scouts.md) | Stands |
| [Downloads that stood still while bytes arrived](stalls-behind-own-asks.md) | Stands |
| [A disk of 10 TB](large-disks.md) | Stands |
| [One way to read](one-read-ahead.md) | Stands in part |
| [From the disk to datagrams with no copy](framed-pieces.md) | Stands in part |
| [Reading the disk in batches, and each byte once](batched-reads.md) | Stands |

## Floods

| Decision | Today |
|---|---|
| [Dropping the flood in the driver](flood-filter.md) | Stands in part |
| [Cookies only where they arrive](proved-paths.md) | Stands |
| [One account for each payer](one-account.md) | Stands in part |
| [Long lines, and wide botnets](long-lines.md) | Stands |
| [Tickets from any login service](tickets.md) | Stands in part |
| [Paid folders: the rule is in the account, and a ticket has a key](paid-folders.md) | Stands |
| [When the flood overflows the receive queue](lost-packets.md) | Stands in part |
| [A receive core that a flood overruns](overrun.md) | Stands |
| [A cold edge in a flood](flooded-links.md) | Stands |
| [What a flood takes from a cold edge](lossy-links.md) | Stands in part |
| [Making a parent's lost packets cheap](chasing-lost-packets.md) | Stands |
| [Lanes: seats listed in the filter, instead of a keyed hash](lanes.md) | Overtaken |
| [Shares for bots that act like players](shares.md) | Overtaken |
| [Letting players in while bots flood the HTTP port](http-under-floods.md) | Overtaken |
| [A turn within a bound for every debtor that is let in](debtors-line.md) | Stands in part |
| [Frames that a card splits](split-frames.md) | Stands |

## The registry and the catalogue

| Decision | Today |
|---|---|
| [Seats](seats.md) | Stands in part |
| [Witnesses](witnesses.md) | Stands |
| [Former and stolen witnesses](former-witnesses.md) | Stands |
| [A stolen leader](stolen-leader.md) | Stands |
| [Key validation: one tree of nonces, not a second signature](key-validation.md) | Stands in part |
| [Replicas that are far apart, and bulletins that stay near](distance.md) | Stands |
| [The catalogue: every relay knows every name](catalogue.md) | Stands in part |
| [Compacting the catalogue](compaction.md) | Stands in part |
| [History that is gone](old-history.md) | Stands |
| [The registry's log and snapshots](registry-storage.md) | Stands |
| [The registry's start-up rule and elections](registry-start-up.md) | Stands in part |
| [A replica that is wrong](registry-rot.md) | Stands |
| [A registry is founded once](founding.md) | Stands in part |
| [The formats of 0.6](formats-0.6.md) | Stands |
| [The registry's log on the origins](log-on-origins.md) | Stands |
| [A publish of any size, whole or not at all](staged-publishes.md) | Stands |
| [Many live playlists of one publisher](many-live-playlists.md) | Stands |
| [An expiry that costs what expires](an-expirys-cost.md) | Stands |

## Origins and publishing

| Decision | Today |
|---|---|
| [Erasing one file from a shared tree](erasing-leaves.md) | Stands, but for restores |
| [What a purge outlasts](what-a-purge-outlasts.md) | Stands |
| [Several origin groups for a publisher](several-groups.md) | Stands |
| [A gateway for game servers](ingest.md) | Stands |
| [Taking uploads from many servers](taking-uploads.md) | Stands |
| [Sending each byte once](sending-once.md) | Stands |
| [Where a publish's time goes](a-publishs-time.md) | Stands |
| [Who gets the last room in a quota](quota-races.md) | Stands |
| [The tree store: packs, an index, and the page cache](tree-store.md) | Stands |
| [Replication: receipts from a majority, then one commit](replication.md) | Stands in part |
| [What a receipt promises](receipts.md) | Stands |
| [Shared bytes: borrowed extents, found by a sparse index](shared-bytes.md) | Stands in part |
| [What an origin may claim after a start, and how it times a hold](origin-start-up.md) | Stands |
| [Many small publishes: batches that form by themselves](small-publishes.md) | Stands |
| [Signing again after a theft](signing-again.md) | Stands in part |
| [Undoing a mistake or a theft](undoing.md) | Stands in part |
| [Retiring, purging and undoing by record](retiring-by-record.md) | Stands |
| [The formats of 0.4, and the record of a publish](formats-0.4.md) | Stands |
| [What a rerun of a publish may undo](reruns.md) | Stands |
| [A name is bound only on a sign](signs-of-the-end.md) | Stands |
| [A full table ends no upload](full-tables.md) | Stands |
| [Counting what edges serve](usage.md) | Stands in part |

## Releases and installs

| Decision | Today |
|---|---|
| [Release format 2: blocks with two encodings, deltas over chunks, and AES-SIV](deltas-and-secrets.md) | Stands in part |
| [Secrecy is recorded, and a secret path is not a name](secrecy.md) | Stands |
| [A folder has one owner](folder-owners.md) | Stands |
| [Releases: 8 KiB chunks, a manifest that patches itself, and zstd in a pack](release-encoding.md) | Stands in part |
| [What `update` may change, and how it backs out](safe-updates.md) | Stands in part |
| [One row for each path of an install](install-record.md) | Stands |
| [An update costs the patch, not the game](an-update-costs-the-patch.md) | Stands |
| [Parts are a filter on one manifest](parts.md) | Stands |
| [A rollout is two more channels](rollouts.md) | Stands |
| [Preloads are kept by content, and believed in nothing](preloads.md) | Stands |
| [The publisher says how releases are related](recorded-relations.md) | Stands |
| [A budget for the diff](a-budget-for-the-diff.md) | Stands |
| [Root in a pod's volume](root-in-a-pods-volume.md) | Stands |
| [An update's round trips, and its line](an-updates-round-trips.md) | Stands |

## Operating

| Decision | Today |
|---|---|
| [More than one address for a node](addresses.md) | Stands |
| [What a node's health says](health.md) | Stands in part |
| [node.toml's second version, and real loss](node-file-2.md) | Stands |
| [A node's next process takes over](taking-over.md) | Stands |

## Measuring and checking

| Decision | Today |
|---|---|
| [A rig that says when it is the limit](a-rig-that-says-when-it-is-the-limit.md) | Stands |
| [Tests in tiers](test-tiers.md) | Stands |
| [A manual that is run](manual.md) | Stands |
| [The baseline](baseline.md) | A record |
| [Measuring without flattering ourselves](benchmarks.md) | Stands |
| [Checking the promises](promise-checker.md) | Stands in part |
| [Release review](release-review.md) | A record |
| [The full notes of 0.5.0 and earlier](earlier-releases.md) | A record |
| [Figures of scale and publishing, from 0.3.1 and earlier](earlier-scale-figures.md) | A record |
| [Figures of an edge by TCP and HTTP](earlier-edge-figures.md), with the runs [beside nginx](earlier-peers.md) and [under overload](earlier-overload.md) | A record |
| [The target, beside 0.3.1](target-beside-0.3.1.md) | A record |
| [What the fixes since 0.4.0 cost](cost-of-the-fixes-in-0.5.md) | A record |
| [Two flooded rows, beside 0.4.0](floods-beside-0.4.0.md) | A record |
| [Beside earlier versions](beside-earlier-versions.md) | A record |
| [A crowd that 32 cores can carry](lean-crowd.md) | Stands |
| [The first byte's tail was the rig's](the-rigs-own-stall.md) | Stands |
| [A launch as a command](a-launch-as-a-command.md) | Stands |
| [Loss at the receive queue](loss-at-the-receive-queue.md) | Stands |
| [A worker that is full, or late](a-full-or-late-worker.md) | Stands |
| [Where an edge's time goes](edge-time.md) | Stands |
| [What held fast players under 40 Gbit/s in a flood](fast-players-in-a-flood.md) | Stands |
