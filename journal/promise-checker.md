# Checking the promises

> Overtaken in part: its runs' "loss" was a pause in the sender. `--loss` now [drops packets](node-file-2.md).

## The problem

The promises are about what clients see while machines fail, and most ways of breaking them are
silent. A player verifies everything again, so it hides a relay that forwards forgeries. A cache hides
an origin that has lost a file. A test that passes proves little until it has been seen to fail. The
checker was written by a model that wrote none of the product.

## Choices

| Question | Options | Choice, and why |
|---|---|---|
| How to cut a node off | Network namespaces and a firewall; a switch in the product; proxies | Proxies. They need no privilege and no help from the node: the member table advertises the proxy's port, and the node's credential names the one behind it. They hold bytes back and close nothing, as a partition does. |
| What a cut covers | Everything; control links only | Control links. A relay that nobody can reach cannot be caught serving a dead key. |
| How to judge | Assertions inside the clients; a general linearizability checker; rules over a history | Rules over a history. Names are written once and keys revoked once, so there is nothing to search for, and each rule has a unit test with the legal history beside the illegal one. |
| Whose clock | The nodes'; the checker's | The checker's, with each interval read in the system's favour. On a machine at load 80 it can miss a violation but does not invent one. |
| How to inspect caches | Ask the relay; parse its files; search its files | Search. Every payload starts with a stamp, so a copy that the relay has merely forgotten is found too. Memory is known only through the relay's gauge. |
| What to simulate | Everything; only the logic that takes time as an argument | The latter. A run costs 45 ms of CPU against about 25 s on real processes. The registry and origins were added later, each whole, on a paused clock. |

## Checking the checker

Four bugs can be planted with `--plant`, and the test suite plants them. Five more were patched into
a throwaway build, to find out what a pass is worth.

| Bug | Caught |
|---|---|
| Verification skipped | P1 in 2 of 2 runs; 78 of 200 simulated |
| One origin's receipt is enough | P2 in 1 of 2 runs with all faults. It takes a lost disk on the only holder, so the suite asks for `lone-origin`. |
| The lease never lapses | P4 in 2 of 2 runs; 47 of 200 simulated |
| A stale "not found" | P6 in 2 of 2 runs |
| The registry's start-up rule has no floor | P2 in 3 of 4 runs of `amnesia` |
| A revocation leaves files on disk | P4 in 1 of 1 |
| A revocation leaves the memory cache | P4 in 1 of 1 |
| An edge does not reset a stalled HTTP connection | **Missed at first** |
| A player ignores its own lease | **Missed at first** |

The first miss came from a guess. A slow reader was allowed 256 KiB after the deadline for what its
own socket might hold, and the edge leaked 17,728 bytes. The reader now counts what has reached its
socket, and is allowed nothing more. That catches it.

The second had two causes. The player could fall back to the dishonest edge's HTTP face, which told
the truth; and its slow downloads began after the edge had started to lie, so they never began at all.
With both mended, it is caught in 2 of 2 runs. The same late start had also left the frozen edge with
no download under way.

## What it found

No broken promise, until the audit below. Over six builds, from the first that ran end to end, 288 runs without a planted bug
passed, as did 10,000 simulated runs on each of two builds. One run failed, the very first, because the
checker asked for a gauge by the wrong name. The fuzzer found nothing.

That was weaker than it sounds, in these ways:

- A killed process keeps its page cache, so these runs say nothing about syncing. The power-loss runs on
  separate machines do.
- A run has three replicas of each kind, one region and a few hundred names, and lasts 30 s. It does not
  change members, restore backups or fill a disk.
- The dishonest edge lies only in datagrams.
- The flood in these runs is 60,000 packets a second, so that several fit on one machine.

It did show that at full load, with no node killed, some download waits 280 to 670 ms. The death of a leader, an origin or a core adds
little to that, but the bound of one second has little room: the worst was 913 ms. We have not found
which queue it is.

## An audit of the checker

A second model, which wrote neither the product nor the checker, listed what the design and the manual
promise before it read the checker. Then it compared the two.

| Promised | Under faults and load, before the audit | Now |
|---|---|---|
| P1 to P4 and P6 | Checked | The same, with the holes below closed |
| A name is bound for ever, also in a race | Checked | |
| Signing again brings back the owner's names and not the thief's | Checked | Also on relays that have lost their disks |
| A short HTTP body never looks complete; 404 and 410 are fresh | Checked | |
| Origins repair themselves, and a deletion never races a commit | Checked | |
| A release appears whole or not at all | No manifest was ever read | Checked, with a publisher killed between two commits |
| `update` ends in the exact release, changes nothing if it fails, and spares the player's files | No launcher took part | Checked |
| A path through a channel is fresh, and is found | Never asked for | Checked |
| The client's HTTP fallback | Only when datagrams happened to fail | A player and two launchers are kept to it |
| A retired release is gone from edges and origins | Retires were off the record | Checked |
| Everything can restart at once | One role at a time | All eleven nodes, under load |
| Members, backups, quotas, full disks, `verify`, resuming one file | Single tests | The same |
| Five replicas, several regions | Single tests | Three runs, below |
| An install survives a power cut | Nothing | Nothing |

Reading the judge showed five ways to pass a broken system. All are closed.

- A timeout breaks no rule, and the final read-back moved on to the next player after one. So an HTTP
  face that never answered, or a channel that could never be read, would have passed. Every player must
  now read a file and a channel after healing.
- An edge that was frozen at any time during a download was excused all its late bytes, even if it woke
  and sent the rest of a revoked file. It is now excused 512 KiB, which is what its kernel can hold.
- A garbled answer about a channel counted as a timeout.
- A segment that was cut short passed, if the checker did not yet know its binding.
- Nothing noticed an attacker that had exited, so a run "under the flood" might have had none.

Three bugs were patched into a throwaway build to try the new rules, and one run caught each: a manifest
that is committed first, an `update` that leaves dropped files, and origins that never delete.

**It found one broken promise,** in 1 of the first 60 runs (seed 215). Both honest edges answered 404 to
`GET /publisher/channel/file`, although every release of the channel had that file. Live HLS reads its
playlist by such a path. An edge waited for its catalogue to reach one bulletin, and then read the
channel from a later one, which pointed to a release that the catalogue did not have yet. A refusal
through a channel is now final only if the channel stood still for the whole round. The bug needs a
catalogue that lags: with no faults, 1,083 such requests during 128 moves all succeeded on the faulty
build. After the fix, 176 runs passed.
At the old rate that many would have shown about three failures, so it is fair evidence and no proof.

`lab check deployed` also ran three times against 5 replicas, 5 origins, 4 cores and 4 edges in two
regions. A throwaway script killed, froze or wiped nodes of every role at once, at times all five of a
group, and let two of each five lose their disks. That made 246 faults and 42,466 operations, with no
violation. It cut no links, so it does not reach the known gap in the start-up rule of five replicas.

## Simulating origins

The races of shared bytes ran only on real processes, where a failure does not replay.

| Option | Why not, or why |
|---|---|
| Step the store's functions by hand, against a model catalogue | It would copy the order of the session's, the indexer's and the collector's steps, and that order is what is in doubt. Not built. |
| **Run whole origins and a real registry on paused clocks** | It needs a clock that a thread can set, and no committer thread. A run takes about 0.25 s. |

A piece of disk work is atomic there, which would hide the two narrowest races: a deletion between
borrowing bytes and listing their tree, and a pin between the collector's verdict and its edit. So a
commit that a task awaits is held back for 150 ms, and others overtake it.

At first 3 seeds of 12 did not replay. tokio's `watch` wakes its receivers in a random order, and the
scrubber began at a root from the system's randomness. With both changed, and `select!` biased, 40 of 40 did.

Six more bugs were patched into a throwaway build:

| Bug | Seeds that failed, of 100 |
|---|--:|
| Shared bytes are freed with any one user (the planted bug) | 99 |
| The collector deletes a row that has changed since its verdict | 6 |
| It deletes a tree without waiting for its upload's abort | 77 |
| Borrowed bytes are not claimed until their tree is listed | 45 |
| A held name keeps no tree | 87 |
| A hold ends at once | 52 |
| Nothing is ever freed | 100 |

The two bugs in holds passed all 40 seeds at first. The simulated hold was 2 s, and the collector waits 2 s
anyway. It is now 6 s. On real processes, where the hold is 1 s, a hold that ends at once failed 1 run of 4.

## A fetch that never ended

One seed in 25,000 of the relays' simulation left an ask unanswered (6117). A core had garbled a frame, and
from then on seemed alive and delivered nothing. The other core had refused that run once, and a parent
that has refused was never probed for it again. Fetches have no deadline, so the run was lost to that edge
for as long as anyone waited for it. A stuck fetch with nobody left to probe now forgets who refused it.

The runs on real processes could not have found this: their lies end after about 3 s.

## Aimed stories

Random faults passed four million operations while twelve wrong answers could be had by hand. Each of
those needed several steps in one order, such as preload, revoke, free the name and publish it again.

| Option | Why not, or why |
|---|---|
| Add the stories to every run | Every old seed would mean other faults and more load. A theft also needs a long hold, and the races for shared bytes a short one. |
| A cluster test for each | They exist, but run with no other fault and no judge. |
| One story a run, beside the usual load and faults | Chosen. A story names the nodes that only it may touch. |

What a thief does stays off the record, so the judge needed no rule for freed names: any later trace of
the thief is simply content that nobody published.

Distance comes from a TUN device, with the gates still in front of every port. The hop from a gate to
its node bypasses the device, or each link would be twice as long. A delay inside the gates would have
needed no root, but TCP would not have seen it. At 350 ms a small publish takes 5 s, so the usual 6 s before
a command is killed starved the runs, and an impostor that waited 750 ms for the truth never got a full
bulletin. Far runs allow 25 s and 3 s. The windows of P4 and P6 are the same in all runs.

Two wrong guesses. The story of purges first required that a retired file is refused as soon as the retire
is acknowledged, as the manual said. Edges hear of it at their next round, so the bound is the lease. And
nine runs at once on 16 cores that were already busy failed on progress alone: no command ended within 6 s.

## Mirrors

Mirrors meet every other feature, so they are a flag, `--mirrors`, and not an aim: a run has one aim, and mirrors must
stand beside a recovery or a purge. Without the flag a seed's faults are what they were.

| Option | Why not, or why |
|---|---|
| nginx as the mirror | It cannot lie, and its log is on another clock. `tests/programs` has it. |
| Small caches in the checker's process | Chosen. Each records what launchers ask and what edges give, and the judge holds both to the operator's orders. |

Three carry every story's publisher at a share of 33% each, and are changed and removed throughout. One is purged, one
never is, and one plays twelve tricks. A fourth is removed and its folder sold, while a launcher keeps a file open. All four
keep asking edges for that folder and for the paid file, with a buyer's ticket too.

Under faults any download may time out, so random tricks cannot show that a liar costs only time. Each trick is therefore
played once before the faults, to a new launcher that must succeed at its first try. A run also fails unless each mirror
is in a launcher's report, both games have passed through one, and one had what it was asked for after the first fault.

A request counts as having come at the mirror's last pulse but one, so a checker that is held up cannot make it late.

`pulls-keep-nothing` was at first caught by one search of the disks, after one release. That shows nothing if a publisher
has waited a second and sent the release to each origin itself, or if a scrub comes first. Near runs now ship six in a row.

## Results before the aimed stories

A release build of `d7963c2`, on 16 shared cores of a busy AMD EPYC virtual machine, with `TMPDIR` in
`/dev/shm`. Each command follows `ridgeline lab`. Only the `nic` runs have XDP on.

| Command | Runs | Operations | Faults | Violations |
|---|--:|--:|--:|--:|
| `check --seed 1000 --runs 64` | 64 | 1,568,115 | 4,524 | 0 |
| `check --seed 2000 --runs 64 --flood 60000` | 64 | 1,398,623 | 4,677 | 0 |
| `check --seed 3000 --runs 24 --registries 5 --regions 3` | 24 | 637,669 | 1,951 | 0 |
| `check --seed 4000 --runs 24 --registries 3 --regions 2 --flood 60000` | 24 | 516,947 | 1,758 | 0 |
| `check nic --seed 0 --runs 6 --flood 300000` | 6 | 33,292 | 92 | 0 |
| `check nic --seed 10 --runs 2` | 2 | 12,953 | 35 | 0 |
| `sim --seed 0 --runs 25000` | 25,000 | 35,452,197 | 200,199 | 0 |
| `sim --registry --seed 40000 --runs 12000` | 12,000 | 1,970,432 | 255,117 | 0 |
| `sim --origins --seed 0 --runs 5000` | 5,000 | 1,222,355 | 17,215 | 0 |

In the first four rows, 85% of the operations are witnesses' asks. The rest include:

| Operation | Succeeded | Timed out, refused or killed |
|---|--:|--:|
| Publish of a file | 33,388 | 6,484 |
| Download | 312,781 | 136,437 |
| Publish of a release | 3,241 | 1,560 |
| `update`, or `get` of a release | 23,020, of which about 2,200 used a delta | 13,248 |
| Retire of a release | 1,233 | 11, besides those refused for a channel |
| Revocation | 1,056 | 3 |

Many are meant to fail: players keep asking for revoked, retired and unpublished names, and most are
kept to one edge even while it is down.

**Cut links.** Twelve nodes in two regions each had a network namespace. Each region's cores were killed
for 20 s. Then nftables cut each of the 53 links between nodes for 11 s, one way, the other way and both.
Meanwhile about six downloads of up to 3 MB began each second, by `get` and by curl, through caches of
16 MiB. In three runs none of 36,083 downloads and 4,511 publishes failed, and the slowest download took 0.76 s.

**Fuzzing.** `fuzz/run 180 6` gave each of 39 decoders three minutes, 153 million inputs in all, and
found no failure.

**Revocation** (`check revocations --keys 300`, two cores and two edges): a connected relay refuses
the key a median of 212 ms after the revocation is sent, 659 ms at p99, and 703 ms at most.
