# Bots from 16,384 networks take most of a worker

**Showed:** 20,000 connections a second, from one address in each of 16,384 /24s, leave one worker 27-33% in their first six seconds, and 75% after twelve. The default edge keeps 71-74%.
Older runs, measured from the third second, gave 36-76%.

**Cause:** a third of them bring a TLS hello, and in a profile the worker did little but answer those. A new address is trusted until a connection of its own has been judged, and a
short job gets all that it asks for from a fair scheduler. By our sums the first round costs a worker about three seconds. After it the bots are in doubt, and share 1,250
connections a second. That is a sixteenth of a worker at the price of a bare connection, and about a fifth with their handshakes.

**Tried,** in single runs:

| Change | One worker, at first | After 12 s | Default edge | Failed |
|---|--:|--:|--:|--:|
| None | 27%; 33% | 75% | 71%; 72% | 0 |
| Those in doubt wait with the debtors, once their part is half used | 54%; 45% | 93% | 79% | 24-117 in every run |
| Their connections cost four times as much of that part | 37% | 91% | 83% | 0 |

Neither was kept. The first fails honest downloads. The second does not cure the first seconds, and would turn away players who have been asking for a release
that is not there yet, from 312 a second on and not from 1,250. Holding back strangers' handshakes would do the same to every newcomer by HTTPS: nothing tells them from bots.

**Open:** `lab rows flood/scattered`. Left to try: charging that part, afterwards, for handshakes that no request followed.

Found by: the audit of 0.3.0.
