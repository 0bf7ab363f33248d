# Datagrams take turns by what they cost

## The problem

An edge can leave a TCP socket unread, and its sender then stops. A datagram must be read before the edge knows whose it is. And by TCP a turn's
cost follows its bytes, while a player who asks by datagram chooses the length of each burst, and whether it is copied. Turns counted only bytes.

Single runs on a busy host had left players 18-44% of their lines beside bots with true tokens, and 6% on a full worker. Reading the code gave four routes.

| Route | Why it worked | The lab's kind |
|---|---|---|
| Requests for nothing, from a session that also downloads a little | Only debtors had a ration of datagrams | `token-chatter` |
| Bursts of one frame | A cycle of turns was 4 MB, and so 3,000 sends | `token-crumbs` |
| The same, all due at one moment | The timetable took 131,072 bursts, wherever they fell | `token-crumbs` |
| Requests in sessions that were never opened | They were never muted, and their answers used up the welcomes | `token-strays` |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What bounds a session's datagrams | Each uses up its turn, and a session that is far overdrawn is muted. An idle worker mutes nobody | A rate for each session. It must allow a player at 2 Gbit/s, so 2,048 bots stay under it |
| What a burst takes of a turn | Its measured cost | A fixed surcharge. A byte costs three times as much with a copy, or with no segmentation offload |
| Work that is ordered ahead | A millisecond of the timetable takes what can be sent in it, and a session pays for 256 frames ahead at its own pace | No timetable under load, which makes a full worker dearer still |
| Strangers with fresh ports | Only an open session gets a token that XDP does not ration | Muting their addresses, which players may share |
| When a full worker turns players away | As by TCP: when their turns would be 2 s apart | When a newcomer would get under ten bursts a second. See below |

## Measurements

Each figure is one run on a Zen 3, with one worker and one receive core. Players have 1-5 Mbit/s.

| Bots, and datagrams a second | Before: 1,000 players' lines; first byte p99 | After: 1,500 players' | The worker's load: before; after |
|---|--:|--:|--:|
| `token-greed`, 60,000 | 58%; 1.3 s. Five failed | 98%; 0.8 s | 0.97; 0.96 |
| `token-crumbs`, 30,000 before and 60,000 after | 99%; 3.0 s* | 99%; 0.8 s | 0.98; 0.97 |
| `token-unread`, 60,000 | 99%; 0.8 s* | 99%; 0.6 s | 0.28; 0.37 |
| `token-chatter`, 400,000 before and 480,000 after | 50%; 2.3 s* | 97%; 1.1 s* | 0.91; 0.38 |
| `token-strays`, the same | 33%; 3.6 s* | 96%; 1.8 s* | 0.62; 0.32 |
| `token-junk`, 400,000 before and 450,000 after | 45%; 2.7 s* | 97%; 0.9 s* | 0.20; 0.32 |

\* The players' cores were over 90% busy, since the rig copies the bots' datagrams there. The runs before had only three such cores, and the new code got
11-12% in the last three rows on those. So in those rows only the worker's load compares the two, and the old figure for junk was the rig's.

**The collapse did not repeat** at twice a worker's capacity. 6,000 players with no segmentation offload got 6.2 Gbit/s before and 5.6 after, and 2 and 10 downloads failed.
It did repeat, before and after, on a worker that got a sixth of a core on a machine that starved the players too. Hellos and new sessions then took all of its time.

## What went wrong

- **Turning players away early** (`experiments/early-refusal/`). A waiting session costs requests and notices, so we capped their number. But a refused player
  says hello and asks again four times a second, which costs more. 10,000 players on that worker got 3.9 Gbit/s, and 1,411 downloads failed. The rule also
  turned players away from a worker that was only just full.
- **Not telling debtors at once that they wait.** It saved notices to bots. Honest players in debt then take the silence for loss, and ask again.
- **Letting players who are under their share skip a line that is not empty** (`experiments/skipping-the-line/`). 5,000 players, a tenth of them cold, overloaded one
  worker on a busy Zen 5. They got 46, 55 and 65% of their lines with it, and 63% twice without. Turns three times as long, with it, gave 32%.
- **Making newcomers wait out the cost of their start.** In that crowd a fair share is 200 µs a second, and opening a cold download can cost several times that.
  So a session's first 32 KiB now need no turn, unless its network is over 2 ms ahead. In three pairs of runs, the first byte's p99 fell from 3.4, 15.5 and 4.2 s
  to 1.5, 2.5 and 1.0. Downloads still failed in each.

## What was left

`tokens/overload` then kept 77% of the goodput, and 1,011 downloads failed. We suspected the short turns of overdue sessions. [The cause was in the player](turns-within-requests.md).
