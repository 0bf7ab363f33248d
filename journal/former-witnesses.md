# Former and stolen witnesses

## The problem

Two tests were expected to fail. In both, a command reported a revocation as acknowledged while some relay could still get leases without it.

1. Three origins are cut off and expelled. They are a lease quorum of the old seating, and never hear of the new one.
2. A stolen witness says that it holds a change, and then gives its word without it, beside two that are cut off.

## Witnesses that have left

A seating had one number, its turnover, and each witness that had left counted as lacking a change. So that dead witnesses could not block changes for good,
all the present ones together could always acknowledge. That exception was the hole.

| Option | Result |
|---|---|
| Drop the exception, and keep the number | Safe, but a number cannot say who was told. It also counted a dead replica's old and new keys both, which blocked changes among four witnesses |
| Wait out a lease after an expulsion | Those that are cut off renew leases among themselves for ever |
| A witness stops unless it hears a majority | Three origins could no longer outlive the registry |
| Keep the earlier seatings in the log | A revocation must be acknowledged without the log, and a restore loses them |
| **The seating lists the earlier panels, and a change must be safe under each** | Chosen. It is exact: `rule/sums.rs` shows that it refuses no safe change |

Nothing tells a dead witness from one that is cut off. So the default is to refuse, and the only way past is the root key's word, `overlay stopped`. `--force` does not imply it,
since that is for stolen nodes, which are the likeliest to run on.

A panel is two bit sets, and a departed witness about 50 bytes. Panels that a later one covers are dropped, and so are those before the latest seating under which the operator's folder has seen
a change acknowledged. An offline folder sees none, so after 32 departures it asks for `overlay stopped`.

The same kind had three more members. The model found each, as a weaker rule that failed:

- **The mirror image.** Those that are cut off acknowledge a revocation under the old seating. The rest then counted under the new one as soon as they had all heard each other, and gave leases without it.
  Now they wait while the unheard of an earlier panel, with the disks that may be lost, could have acknowledged.
- **A drained replica that is resumed** could help two laggards to hand over from a seating that it had promised to leave. Now one that is named again starts as if it had forgotten.
- **A hand-over can be forgotten.** Two of four move on to a new seating. One loses its disk, recovers from the other two, and acknowledges with them under the old seating, while the second gives leases with a newcomer.
  Only the larger panels showed this, which had never been run to their end. A hand-over by a write quorum would end it, but then expelling a dead witness could stop delivery.
  So until a seating is settled, whoever gathers words also checks that the rest of each earlier panel cannot acknowledge. That alone failed three steps later, when another change settled
  the seating among witnesses that still lacked the revocation. So that change counts only holders with the same revocations as its asker.

## Origins that have never run

The registry lets a seating wait until its new origins have started, but an expulsion or a new key cannot wait. With one origin running and three added, expelling a replica stopped all changes.

Leaving them out of that one seating does not help. The seating before it had named them, and may have been in force for all that the folder knows, so they would be former witnesses that never answer.
So no seating names more than one, which costs no more than one witness that is down. The folder notes each origin that it adds, until the registry says that it has started. The price is an `overlay sync` after adding several at once.

## A folder from a backup

Offline, it cannot know what it has missed, and refusing to sign would block every offline change. So the registry judges: it refuses a seating that has no place for a present witness,
or that seats an expelled replica. Expulsions in the same file still take effect. A restore or a recovery is not checked, since a refusal there could leave no way back.

## The model

`r` is a replica and `o` an origin. One after `-` leaves, one after `+` joins, and `101r` is drained and resumed. The usual tests have panels up to 3 and 3, and changes among up to four.
`RIDGELINE_PANELS='r r r -o +o' cargo test --release -p ridgeline-witness nor_in_given` explores a larger one, at about 10,000 states a second on a busy machine.

| Panel | States | Result |
|---|--:|---|
| `r r r o o o o` | 1.3 million | Holds |
| `r r r r o o o` | 1.6 million | Holds |
| `r r r -o -o` | 2.0 million | Holds |
| `r r r o +o` | 3.3 million | Holds |
| `r r r -o +o` | 3.1 million | Holds. It failed twice first |
| `r r r 101r` | 6.5 million | The same |
| `r r r o -o` | 5.5 million | Holds |
| `r r r o o o o of 7` | 2.4 million | Holds |
| `r r r o o o o of 9` | 2.5 million | Holds |
| `r r r r r o o o`, as the shipped layout has | 9.2 million | Holds |
| `r r -r +r` | 0.4 million | Holds |
| `r r r -o -o -o`, `r r -r +r o`, 5 and 4, four origins that grow to nine | | Not run to their end. Smaller panels found holes, so these should be |

`of 9` is the number of all origins. Each guard but one hides a revocation when it alone is left out, which the usual tests show. The rule for a resumed replica does not in `r r r 101r`,
probably since leases heed earlier panels. It stays as slack, and has a test in `memory.rs`.

## A stolen witness

A lease and a change must share two witnesses, so that one is honest.

**With three origins that is impossible.** Delivery must outlive every replica, so the three give a lease. A revocation must be acknowledged with any two down, so also without two of those.
The quorums share one origin. A relay gets the same bytes whether the replicas are dead or that origin lies, so no other protocol can differ.

| Default for three origins | Cost |
|---|---|
| A lease needs four | Delivery stops with the registry, which breaks the promise Witnesses |
| A change needs five | Two witnesses down block revocations, which breaks it too. The relay that is cut off still serves the key: only the exit code changes |
| **As it is** | Chosen. The fault model says that replicas and origins do not lie, and the thief still invents nothing |

**With four origins it is free of that conflict,** and built. A lease must stay one when any single word is taken away. Changes need no more witnesses than before, any three may be down, and so may every replica.
It costs the fourth-nearest word in place of the third, one more signature, and one failure to spare.

That covers a thief's word. It does not cover its reports: a command believes the one witness that says "acknowledged", and during a change of witnesses one that has forgotten nothing
takes over from any one that counts. Signed answers of the holders would end the first.
