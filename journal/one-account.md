# One account for each payer

> Overtaken in part: [long lines](long-lines.md) has the length of turns, and botnets that span thousands of networks.

## The problem

The defence against bots with real connections had grown one patch at a time: four classes with fixed
weights, a score, a table of repeated downloads, a share of time for new connections, a ration of
misses and a block list. They worked against each other. A class had its weight however few were in
it, so one demoted bot got 38 to 145 times a player's share. Players waited in the accept queue behind
bots, and four junk connections shut out a carrier's address. Floods of connections left 29 to 54%.

Figures below are single runs of `benches/flood.sh` on 8 or 16 cores of a machine that others were
loading, where two runs can differ by a third.

## Who pays

| Option | Why not |
|---|---|
| The connection | A bot opens any number |
| The address | An IPv6 /48 has 65,536 /64s, and a rented /24 has 256 addresses |
| A /16 above the /24 | It would have flattered the lab, whose attackers are all in one /16, and would make a large provider one payer |
| **Connection, in address, in /24 or /48** | Chosen. A carrier's thousand players then split one share |

"Nobody gains by opening more connections" and "a thousand players behind one address are never shut
out" contradict each other, because the edge cannot tell the two cases apart. So a connection that has
waited 1.5 s gets one segment out of turn, and all such turns get a sixteenth.

The lab's players used to have consecutive addresses, which made 256 of them one or two payers. They
now have a /24 each. With the old addresses the rows with mimics would be much worse, as they would
be for a real edge whose players all sat in one /24.

## What to do about bad conduct

Fairness alone gives a flood from 256 networks half of an edge that has 256 players. Only the last of
these was built.

| Option | On paper |
|---|---|
| Least served in total, with a long memory | Every newcomer goes ahead of every long download, which then starves |
| A price that rises with waste | A bot's raised price is charged to its address, and starves the players there |
| Hold a debtor until its debt has drained | A player who is misjudged once waits for seconds |
| **A second line for debtors, with a sixteenth of the edge and of a player's share** | Debt is never the better place, and a misjudged player is cleared by its first content |

Waste is whatever no content was taken for, so no attack has a detector of its own. A bot can always
escape debt by downloading, and then has one share for its network.

Not built: a token for returning players, and a proof of work. Both help only our own client, and the
kernel's filter would have to read them. The row with bots at the players' own address is the one
that they would improve.

## What we got wrong

- **Out-of-turn service was first bounded in bytes.** Small turns cost several times more for each
  byte, and turncoats left 68%. Bounded by cost, they left 93%.
- **All debtors shared one pause.** A poll that another thread interrupted could put a player in
  debt, and first bytes of 1.5 s appeared with no attack. Each debtor is now paced alone, and a poll
  counts for at most half of the allowance.
- **A ration of four connections a second** is twelve over three ports, or 5,000 a second from 256
  networks with the refills. They filled the table, and `handshakes` left 51%. One a second left 87%.
- **A fair queue is fair only to those who are in it.** Players of small files spend a turn over
  sixteen round trips, outside the line, so bots met no rival there and `small-files` left 44%. A busy
  worker now holds back a network that is ahead of an equal share, even if nobody else waits.
