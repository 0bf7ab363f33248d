# A disk of 10 TB

## The problem

An edge's content may be ten times its memory, on a disk of 10 TB. The disk cache of 0.5.0 could not use one.

| Matter | 0.5.0 |
|---|---|
| Default size | At most 12.5 times the memory, so 400 GB on a host with 32 GB |
| A start | It read each record's header, oldest first, and wrote nothing meanwhile: 88 s for 0.5 TB, so 14-29 minutes for 10 |
| The index | 1,621 MB for ten million records, with no bound but the disk's size |
| A retire | It scanned every record under the lock that each read takes: 255 ms |
| Writes | All that was fetched: 64 TB a day in a model of a busy edge with 400 GB |
| A read | It was hashed each time, for a sixth of its cost, and a third at an origin |

## What was built

The records keep their format, `RLCACHE3`. A finished file gains a list of its headers at its end, `RLLIST01`.

These figures are from [experiments/large-disk](../experiments/large-disk/large.rs): 10,000 sparse files that have only their lists, with
9.76 million records of 1 MiB, and none of them in the page cache. They are two runs of a debug build, on ext4 with `discard` and a busy virtual machine
of 32 cores. The second had more threads and a quieter machine.

| Step | Load of 110; 8 threads read, 1 deletes | Load of 50; 16 do both |
|---|--:|--:|
| Until it writes and counts its quota | 0.07 s | 0.05 s |
| Until all is indexed | 5.0 s | 1.3 s |
| The index's resident memory, where it counts 482 MB | 478 MB | 495 MB |
| Erasing 1, 12 and 10,000 names of 30 MiB | 8 ms, 27 ms, 2.6 s | 11 ms, 17 ms, 0.9 s |
| The longest look-up meanwhile, with its waits for a processor | 16 ms | 0.4 ms |
| Deleting a revoked key's 10,000 files | **21 s** | 0.8 s |

Under the same load, unlinking such a file took 2.4-4.4 ms on one thread and 0.23-0.29 on 16.

The deletion was the surprise: lifting the default size would have broken the promise of a purge within 10 s. Full files have more extents to
free than these, and that was not measured. The relay serves nothing past its lease until they are gone.

An edge of 0.5.0 filled a cache, and then this build, 0.5.0 and this build served all of it in turn. None fetched a segment again. So an upgrade
costs one scan in the background, and 0.5.0 cuts the lists off as torn records.

## Options

| Matter | Option | Verdict |
|---|---|---|
| Starting | A hash table on disk | Not built. It starts at once at any size, but a worker could not ask whether a run is here without waiting, and each record costs a random write |
| | A file of headers beside each file | Not built. After a rollback 0.5.0 reuses files' numbers and leaves the lists, so a stale one could hide a record from a purge |
| | A list at the file's end | Chosen. It goes with its file, and a file without one is just scanned |
| The index | An entry for the proof and one for the payloads, and a list for each file | As before: 166 bytes a record |
| | One entry of 24 bytes under the content's tag, in 1,024 tables | Chosen. A deleted file's entries are ignored, and swept later |
| Retires | A filter of names for each file | Smaller, but listing the names would need the disk |
| | The set of names for each file | Chosen. The list on disk then says where the records are |
| Past the budget of writes | Write nothing | The cache would stop learning |
| | Always wait for a second fetch | In the model it doubles the fetches where nearly everything fits |
| | Wait for one only past the budget | Chosen. The model wrote 6.5 TB a day for 64, and fetched 38% for 46 |

The budget is not a ceiling: second fetches are always written.

## The MAC

A payload that comes back from the disk is hashed the first time. Its GMAC is then kept, and a later read that matches is not hashed. In three
runs of the same program, a check took 0.24-0.27 processor seconds a GB by the hash, 0.32-0.34 on a first read, and 0.07 by the MAC. The gain for a whole
edge was not timed. A prototype's was 6-30%.

The first design stored the MACs beside each proof. But their key may not leave the memory, so a restart voids them all, and each run's first read
would then have to write them again. In memory they take 16 bytes for 16 KiB, so a 64th of the cache covers 16 times its size. That needs no format, and
works for an origin's store too. Content that is read from disk only once pays for both checks.

The nonce is a secret hash of the payload's hash, its index and the file's length. With the payload's hash alone, a publisher who could also write the
disk might find two payloads with the same 96 bits, and swap them.

## Not built: storing frames

> [Pieces are now framed as they are read](framed-pieces.md), with no new format.

A prototype stored runs as the frames of datagrams and sent them from where they were read. By itself that took fast players from 0.91-1.03 s a GB to
0.66-0.90, and it made near HTTP players dearer. It needs a piece in memory that is framed, a check of framed bytes, and pages that are reused only
once the kernel has sent them. The format leaves room for it: a file's magic names its form, and the list and the index do not depend on that.
