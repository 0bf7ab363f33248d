# Shared bytes: borrowed extents, found by a sparse index

> Overtaken in part: origins now read unchanged bytes back before [a receipt](receipts.md).

## The problem

Publishing a 241 MB build again with 11 bytes added uploaded 824 MB and stored it all a second time.
A leaf commits to its file's name and digest, so a new release never has a tree in common with an old
one. The signed formats were to stay, so the sharing had to be below the tree.

## What is shared

| Option | Why not, or why |
|---|---|
| Whole files, by digest | Misses the pack file, which is most of a build. An unfinished upload can also claim any digest. Not built. |
| 16 KiB payloads, by their hash | Free to compute, but one inserted byte changes every later payload. Not built. |
| A store of chunks, each with an index entry and a count | 65 million entries for a TB, in random order. Past the index's cache each 16 KiB costs a seek to write and to read. Not built. |
| **Trees that borrow byte ranges of earlier records** | A fresh tree is still one contiguous write, and an unchanged one is a header with one extent, so reads stay one system call. A record of the first format is a tree that borrows nothing. |

A borrower points at bytes, not at the tree that brought them. Counting the users of each range is
then all that deletion needs, and no chain of releases forms. The counts are derived from the index
at each start, so they cannot drift. Equal neighbours merge, so unshared trees cost no memory.

## Finding the bytes

The index lists one chunk in 32, chosen by value, and each leads to a tree whose header lists all of
its chunks. That works because content repeats in long stretches. Sampling alone misses short
overlaps: after a shift of 300 KB, the part that comes from the neighbouring tree has no sampled chunk
more often than not. So the chunks at both ends of a tree are listed too, and once anything has
matched, every remaining chunk is looked up.

Each tree is cut on its own, which lets trees be cut in parallel and upgraded one by one. It loses
about two chunks at each 16 MiB boundary. Against that, each chunk costs 10 bytes in the offer and
again with the tree. For three origins, calculated:

| Average chunk | Lost at boundaries | Chunk lists | Together |
|---|---|---|---|
| 64 KiB | 2.3% | 0.1% | 2.4% |
| 32 KiB | 1.2% | 0.2% | 1.4% |
| **16 KiB** | 0.6% | 0.4% | 1.0% |
| 8 KiB | 0.3% | 0.7% | 1.0% |

The goal was 2%, manifest included. [The measured figures](earlier-scale-figures.md#publishing-again)
agree with the third row.

## Hashing unchanged bytes again

*Overtaken: origins now read such bytes back. See [receipts](receipts.md).*

The first plan had the origin read and hash every borrowed byte before its receipt. Shifted bytes need
that, since their payload hashes are new. An unchanged run has the same hashes as before, and the
signed root proves it. Reading it again only finds rot sooner.

| An unchanged 10 GB build, on 10 cores with the cluster | Three runs |
|---|---|
| Origins read and hash it again | 5.6 s, 5.0 s, 4.9 s |
| **Origins use their stored hashes** | 2.3 s, 2.1 s, 2.1 s |

That is the kindest case for reading: the three origins' packs were in memory. From a disk that reads
500 MB/s it would take 20 s (calculated), for each nightly build.

So origins use the stored hashes. The price is that a copy which has rotted unseen can get a receipt.
That was already so for a tree that is offered again, and it is one of the minority of faults that a
group survives. Two things follow. The stored run must be at the same place in its file, since a
payload's hash depends on it. And when rot is found, all trees that use those bytes are marked in one
commit, or repair would mend one from the bad bytes of another.

The variant is in [experiments/publishing-variants](../experiments/publishing-variants).

What remains is the trees. Each leaf commits to its name, so an origin builds or checks every leaf of an
unchanged file three times: to store the tree, to load it again, and to check the binding. For 10 GB
that is 0.9 s on each, and the three together outweigh the publisher's 2.5 s. No change in the publisher
can then match `b3sum` on shared cores, so we added no short cut for a build that is wholly unchanged.

## Quotas moved to the origins

The registry knows lengths, and ten nightly builds of 50 GB would fill a 500 GB quota while storing
55 GB. Only origins know what is stored, so they now enforce bytes alone. Two gaps that the registry's
check had hidden showed at once. Trees that had arrived but were not yet synced were not counted. And
an origin's copy of an account is up to half a second old, so a quota that had just been lowered was
not applied. An offer now carries the account's serial.

## Wrong guesses

- **That whole blocks were enough to punch.** A deleted tree's header can share its block with bytes
  that another tree borrows, and salvage would then find the tree again at every start. Holes now
  zero the odd ends too.
- **That repair would keep the sharing by itself.** It fetches several trees at once, and two with the
  same content would each miss the other. A tree now waits while one with any of its hooks is on the way.

## Borrowing is reading

A tree is put together from hashes alone, so a key for one folder could give a paid file a free name if it knew them. The first guard hid the hashes of
trees with no file of that folder. But any buyer knows the hashes, and one tree can hold files of two folders. Now every search for bytes names its
`Borrower`, and takes only runs whose name that key may sign. The answer to an offer then confirms no guess either. The price is that a folder's copy of
content from elsewhere is stored again.
