# A replica's memory grew with every nightly

## How it showed

In `benches/history.sh`, a replica's resident memory rose by 0.2 MB for each large nightly, and nobody knew why.

## Cause

We found no leak. These are glibc's `mallinfo2` and the resident size of a lone replica of 0.3.0, in MiB, from one run of each build:

| Files | Nightlies | `names.redb` | In use | Free in the allocator | Resident |
|--:|--:|--:|--:|--:|--:|
| 500 | 100 | 0 | 27 | 10 | 35 |
| 500 | 1,200 | 30 | 52 | 44 | 93 |
| 500 | 2,000 | 50 | 59 | 40 | 97 |
| 18,000 | 50 | 43 | 71 | 93 | 155 |
| 18,000 | 150 | 145 | 71 | 112 | 178 |
| 18,000 | 250 | 248 | 74 | 172 | 234 |

What is in use follows the index until that outgrows its cache of 32 MiB, and then only swings between saves. The later growth
is freed memory that the allocator keeps.

## Fix

None. Calling `malloc_trim` after each save, or limiting glibc's arenas, might give that memory back. Neither was tried, and we did
not run long enough to see whether it levels off.

Found by: the audit of 0.3.0.
