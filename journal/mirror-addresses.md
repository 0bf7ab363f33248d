# Addresses that a CDN can keep

A studio wants its CDN to take a launch's overflow. An edge's plain files will not do for that: they carry no proof, and must be asked for anew at each use.
So each run has an address of its own, whose bytes never change. This page is the edge's side.

## The address

| Choice | Why | What else was considered |
|---|---|---|
| One run of 1 MiB, with its proof, as the frames of an ask | Launchers read that already. Fastly takes 20 MB without further settings | Stripes of 16 MiB would make a cache fetch 16 times too much for a small patch |
| The name comes first, and the binding's tag last | CloudFront purges only by a prefix, and a folder is what is retired or sold | With the key first, a revocation would have one prefix, but a folder one for each key. Now a revocation purges its publisher's mirrored folders |
| Bytes are escaped as `=xx` | nginx decodes and encodes percent signs again in some set-ups, and CloudFront cannot purge a path with a tilde | |
| One spelling, and no query | Each further one is a copy that anyone can make the CDN fetch, and that a purge may miss | |

## Headers

These follow CloudFront's and Fastly's documentation. Neither was run. nginx and Varnish are, in `tests/programs/mirrors.rs`.

| Header or status | Reason |
|---|---|
| `max-age=86400` | It bounds what nobody purges, for one more copy a day |
| No `ETag`, and no 304 | A lying edge would send the true `ETag` with false bytes, and honest edges would then renew that copy for ever |
| `private` beside `no-store`, on failures | Fastly keeps a 404 or 410 unless it is `private` |
| 429 for "not now" | CloudFront heeds `no-store` only on 404, 410, 414 and 501, and keeps a 503 for 10 s. It keeps no 429 |
| An answer within 10 s | Fastly gives up after 15 s, and CloudFront keeps its own time-out as an error |
| `Range` is ignored, and `Accept-Ranges` is sent | The cache stores the whole, and cuts ranges from it |
| `Surrogate-Key`, with each prefix | Fastly has no purge by prefix. nginx keeps the address and the headers in 4 KiB, so the list is cut to fit |

## A lying edge

It chooses both the bytes and how long they are kept, so no expiry helps. Each run therefore has four addresses, and a launcher that finds false bytes asks for the next. All launchers
go the same way, so the cache fetches one more copy, from any edge. Without a bound on the addresses, anyone could make the CDN fetch for ever, at a mirror's share.

**What is left.** A liar that answers for all four, as the CDN's only origin or before the folder is mirrored, spoils that run until the operator purges it. Launchers then take it from edges.

## Who is a mirror

On a full edge a mirror would be one player among thousands, and would fill at that player's pace. Anyone can also send false names through it, and so put it in debt.

| Option | Verdict |
|---|---|
| Favour the first fetch of each address, whoever makes it | A bot would walk the library at that favour |
| The CDN's published networks | They change, and all of its customers share them |
| A secret in a header | **Taken,** for CDNs. Every edge sees it, so a stolen one can use the mirrors' share until it is replaced |
| The address that the URL names | **Taken,** for a studio's own cache, which then needs no setting |

Known mirrors are one payer that is never in debt. Its weight is a third of all the others', which gave 22 to 27% in the scheduler's simulation, beside 30 or 1,000 networks or 300 tickets.
Someone who makes the real CDN fetch cold runs gets no more than that.

A review found two faults in the first version.

- Any caller got what any mirror carried. So a second mirror kept a folder that no purge named for it, and served it once it was paid. A known caller now gets its own folders, and any other only what all carry.
  Refusing those outright would be stricter, but a CDN would then not work at all without its header.
- A cookie or a new `Host` makes stock Varnish fetch again, so 40 bytes to a bot cost the edge 40 MB at the mirrors' share. Rather than list such tricks, an edge counts fetches of each run by each host.
  The third in ten minutes has one network's share.

A request with a secret gets only runs. Fastly ignores `no-cache`, so it would keep an ordinary file, and a paid one too.

## Launchers that a mirror serves

They still need leases and bindings from an edge, and take no content for them. That was waste once a connection had had any content, and leases always were. Fifty launchers at one address
went into debt by their renewals alone, and one could by looking up a hundred files. Both now count within the quota that launchers beside a cache had.
