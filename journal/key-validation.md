# Key validation: one tree of nonces, not a second signature

> Overtaken in part: a player may now start on a [local bulletin](distance.md). [Seats](seats.md) certify each bulletin, and
> [witnesses](witnesses.md) show that it is fresh.

## The problem

Every relay must know that a publisher's key is valid, stop within 10 s of its revocation even when
it is cut off, and not ask the key service once for each tree, or 200,000 live trees would stampede
it. Clocks may show any time, and any one relay may be the attacker's.

## The options

**Ask the key service on a cache miss.** Its load then follows the traffic and the attacker's choice
of keys, and all relays restarting at once is a stampede by construction. Not built.

**The paper's scheme.** Youn, Kim, Mohaisen and Seo, "Faster Data Forwarding in Content-Centric
Network via Overlaid Packet Authentication Architecture" (Sustainability 12(20):8746, 2020). We know
it from its abstract and outline only, so what follows is our reading and our numbers. A forwarder
validates the publisher's key and lays its own signature over the packet, and later hops check that
layer instead of asking again. We timed the per-packet work in `experiments/segment-size`:

| One hop's work for a 16 KiB segment | Time | Rate on one core |
|---|---|---|
| Check a publisher's signature on each | 43.1 µs | 380 MB/s |
| Check a neighbour's signature and sign again | 62.0 µs | 264 MB/s |
| Hash path to a root that was checked once | 3.6 µs | 4,527 MB/s |

Batching would close that gap. What decided it is trust: a later hop takes a neighbour's word, so
one stolen relay can vouch for a forgery, and nothing tells a hop that the word has gone stale.

**Signed revocation lists with an expiry time.** Cheap, and they travel down the overlay. But an
expiry needs the relay's clock to be right, and a relay an hour slow would honour a revoked key for
an hour.

**A tree of nonces** (chosen). Each relay hashes a fresh nonce together with its children's and
sends up only the root. The registry signs that root beside the hashes of its tables. The answer
proves to every relay and player below that it was made after their own nonce, so they can count 8 s
on their own monotonic clocks. We keep the paper's idea, validating once and letting the signed
result travel down, but what travels is the registry's signature and never a neighbour's.

It costs each node two signature checks a round, about 0.02% of a core at two rounds a second. The
registry's load is cores times rounds. The price is that delivery stops 8 s after the registry
loses its majority; any scheme that keeps the 10 s promise under a partition pays it.

## Details that mattered

- A bulletin gives no lease until its key table is applied, and a lease is not extended until the
  purge has ended. Otherwise a parent could pass on fresh bulletins and withhold the one row.
- Our first plan gave every relay the same 500 ms beat. An edge's nonce would then wait for its
  core's next round, and miss every other one. Edges ask again as soon as they are answered, at most
  every 250 ms, so each is in every round of its core.
- A late round is sent to the next parent with the *same* nonce, and the first valid answer wins, so
  suspecting a parent wrongly costs nothing.
- Rounds overlap on long paths and can end out of order. The later state wins, and takes the later
  of the two drawing times.
