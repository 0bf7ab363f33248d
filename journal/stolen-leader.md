# A stolen leader

## The problem

[Seats](seats.md) sign what the log gives them, and a stolen replica leads by claiming a higher term. A test showed it getting a false retire certified. By reading, it
could also make itself the only voter, outvote an honest replica and fill that from a false snapshot, hold back its expulsion, and have origins delete content.

## The rule

**An honest replica's state comes only from entries whose authors it has checked, or from a snapshot that most other seats have had.** `state/authority.rs` already judged
the operator's records, by the difference between two ledgers. The rest is new.

### Entries

| Option | Result |
|---|---|
| Log the step and an order, and match them | Tried first. Each change was logged twice, the rights were written twice, and commits were not covered |
| **Log only the signed change, and run the leader's `Checker` on every replica** | Chosen. A new kind of change is covered with no more code |

An order names a recent entry, and holds for as long as ids are remembered, so it is done once at most. A refusal uses it up too. A client that has not asked for 3 s pays
one more round trip to the leader. Each replica checks two signatures for an entry, and a commit's receipts. Neither cost has been measured.

An expiry has no author. Each seat signs how far the catalogue is old enough by its own clock, and the leader takes the furthest position that a quorum has reached.

The operator's step is a field of the seating, so a founding, a restore and an empty replica all know of it.

### Two things that the leader still chose

- **The bound on a commit's lengths.** Each replica now works it out from the receipts too, and takes the lower. It reads the catalogue only if the leader lets the commit pass the quota.
  A thief could also give a challenge that asks origins for no weights, so receipts without any now allow only the plain quota.
- **Whether a grant is add-only.** The plain grant inside was a whole grant. A flag in it would make launchers of 0.3.1 refuse the key's files. So a full key now needs a signed wrapper too.

### A quorum's word for commands

| Option | Result |
|---|---|
| The command asks every replica | More links and a round trip. It fails where a command can reach only one replica |
| Read it from the certified bulletin | That covers no ids, and each kind of change would need a proof of its own |
| **The leader gathers the seats' signatures while it waits for the witnesses** | Chosen. No further round trip, and up to 64 changes share a signature |

The registry remembers a hash of the id and the change. With the bare id, a thief could log an empty entry under it and have honest seats confirm that.

A rerun may send no change, so names that are found bound or retired are confirmed too, for one more round trip. A new publish finds none, and pays nothing. A page of a listing is read
as of one size of the catalogue, since seats would never agree on a busy folder otherwise. Tables are not confirmed: the operator must read them in order to mend a registry that has no quorum.

A megabyte of names did not reach a far seat in time, so they go in pieces of 32 KiB. At first those went in turn, and one missing signature began the page again. With one piece in three failing, a page of five
never ended. Now four go at once, and a piece is asked again by itself unless the leader's own answer has changed. The test of a full commit at 400 ms with 2% loss went from about 295 s to 225 s.

A release's files are also looked up between its receipts and its commit. With 18,600 files at that distance, the receipts grew too old and the publish failed after 580 s. That look is no longer confirmed, since the one
after the commit is. The whole case then took 207 s, as with 0.3.1.

### Snapshots

The receiver asks the seats itself, before the transfer, for a hash of the whole state. That includes the recent ids, without which an order could be done again.

With one of three down, nobody is left to vouch, and a replica that is behind could not catch up. So a log keeps 32 MiB of purged entries on disk, and the leader sends
those. Two more dead ends showed only in tests:

- A replica that had joined by a snapshot has no earlier entries, so it could not bring up others that were all behind that. That stalled five replicas with only two down.
  So the archive now follows each snapshot, in the background. The receiver cannot check it, but whoever is later sent those entries does.
- In seed 6 of the simulation, an empty voter waited for a seat with no vote, which had restarted from a later state than the leader could reach. Such a seat must not count.

Empty seats do not count for an empty receiver, or no registry could be founded or recovered. At first, whoever had the only state was then believed on names, members and accounts.
Now one replica's word counts only for a state with no names, keys or accounts, from a sole seat, or from the replica whose key the signed era names. The price is that a registry which has lost
every other seat's disk no longer mends itself. It has lost a majority, and so perhaps acknowledged changes, which is what `registry recover` and `redo` are for.
Keys and seatings are still checked. Asking for signatures on all members would lock out a restore of any backup from before they were kept, and would not protect names.

### Voters and silence

Raft obeys a change of voters before it is applied, so `raft/screening.rs` judges it when it arrives. `raft/overdue.rs` deposes a leader only if a majority waits for
the same record. One follower that is behind therefore disturbs nobody. One that is still catching up from an old disk does not count, or it might refuse the only replica that can bring it up.

### Origins

An end that comes before the origin's own hold is over is noted as a dispute, and the collector treats the name as held. A dispute has the name's leaves, so it needs no
entry that a compaction may drop. This holds however the entry was certified. Nothing yet binds such a name again from the bytes that were kept.

A command of 0.3.1 signs no order, so its purge succeeded and left the bytes for a whole hold. Once there are seats, every replica refuses it.

An origin that was down during such a purge, and came back after the switch, disputed it all the same. The ledger now has the catalogue's size at the switch. An origin
asks each seat for it, and takes the most that a quorum allows, but never more than the first catalogue that seats certified to itself.

| Option | Why not |
|---|---|
| The root key signs that size | An offline key does not know it, and a purge can come between the signature and the switch |
| Believe all that came before this origin first saw seats | A thief's purge after the switch would then be believed by every origin that was down across it |

## What is left

- A command believes the replica that answers it on tables and logs. A thief can also refuse a change and log it later.
- Two quorums of three seats may share only the thief, so it can give the others different signed changes. Ending that takes four seats and a quorum of three.
- If most seats are further behind than the archive reaches, nobody can vouch, and the operator must recover from the furthest. A thief could claim to be just as far ahead.
- One of three that is behind the archive waits while another is down, which 0.3.1 did not. Seats could sign checkpoints beforehand, but each replica must then keep an old state and its catalogue.
  It was not built: delivery goes on, and a replica that was away for so long has often rebooted, and so needs both others anyway.
- A thief can stop the registry, by disturbing elections or by claiming a history that conflicts.

## A seat that was once alone

A launcher that has only the seating of one seat, and hears only from the thief, receives the same bytes as in an overlay that never grew. It must accept them there, so it
accepts them here. No check at the launcher can differ. Only these change what it or the thief has, and none was built:

| Option | Why not |
|---|---|
| Seatings expire | It rests on players' dates, and an offline root key that is late would stop all delivery |
| No seating of one seat | A registry of one could not run, and nor could a recovery whose other replicas are expelled |
| The replica gets a new key at the growth, and destroys the old | It helps only against a later theft, and no program can tell that backups of the key are gone. An operator can do it with `overlay rotate` |

`ridgeline up` starts with three seats, so by default no seat is ever alone.
