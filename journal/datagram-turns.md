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
| When a full worker turns players away | When a newcomer would get under ten bursts a second | TCP's rule of a turn in 2 s. Each session's requests and notices would take the whole worker before that |
