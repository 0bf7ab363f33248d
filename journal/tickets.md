# Tickets from any login service

> Overtaken in part: new connections no longer have a fixed share. A false ticket is charged to
> [its payer](one-account.md).

**The problem.** The first checker was written by hand, and took only Ed25519, a string `aud` and a
whole `exp`. Keycloak's and most hosted services' tokens were refused.

**The choice.** jsonwebtoken on aws-lc-rs, which TLS already brings in. It checks the header, the
signature and `aud`. The times are compared outside it, because it reads the system's clock, rounds
fractions, and has one leeway for both ends.

**The worry** was that costlier signatures would let false tickets take more than the 15% of a worker
that new connections get. A separate budget for checks was not built: under a flood it would turn away
real tickets too. The share is counted in processor time, so it should adapt by itself.

To see whether it does, `wrk` read 1 MB ranges from an edge on one core over loopback, for 3 s, while
three processes opened connections as fast as they were accepted, each with a false ticket. This was a
debug build on a loaded machine, twice, so it shows the trend and no more.

| False ticket | Checks a second | Goodput, against no flood |
|---|---|---|
| One byte of junk | 4,200 and 4,400 | 84% and 87% |
| Ed25519 | 1,800 and 1,900 | 91% and 90% |
| RSA, 4,096 bits | 1,500 and 1,500 | 93% and 79% |
| ECDSA, P-384 | 1,400 and 1,300 | 84% and 70% |

Fewer are accepted as each costs more. P-384 may overrun the share, since a worker accepts at least one
connection in each turn; that was not settled.
