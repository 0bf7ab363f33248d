# Sending each byte once

Figures are in [publishing](../docs/performance/publishing.md).

## The problem

A studio sent 2,842 MB for a game whose install is 295 MB, and 505 MB for a patch of 7.5. Three causes multiplied.
Each of three origins was sent everything. A release holds its content up to three times: as files, as frames and as singly packed chunks.
And one edit makes a whole block's frame new.

## What origins are told

| Option | Why not, or why |
|---|---|
| Compress the link | Leaves three forms of the same bytes, and nothing of a patch's gain. Not built |
| Origins understand releases: they get the manifest and the delta, and make all parts | A second `draft` on servers, with state that spans a publish, must survive its crashes, and holds a manifest of up to 512 MiB. Every change of the format would need new origins. Not built |
| Send the files compressed, and have origins pack all blocks | Strictly layered, but both ends compress everything. It remains as the fallback for a tree that holds files and blocks |
| A store of sent pieces beside the trees | Whatever is worth sending is some tree's payload anyway. A second store needs its own quota, purge and resumption. Not built |
| **A recipe for each tree, over stored trees** | No new state. A killed publish resumes as before, and who may read what is the rule of [shared bytes](shared-bytes.md) |

A step joins stretches of stored trees, applies up to two operations, and scatters the result into the tree. That covers a patch, a frame, packed chunks, a
moved chunk, a duplicate and the manifest. The draft states relations in both directions, frame to files and files to frame. The order of the trees
decides which are used, so no recipe can wait for itself. Trees are sent just before their first reader, so origins build while the line carries the next.

A recipe is only a hint, since the root decides. So nothing has to say why one failed. The publisher tries again without the steps that pack, then with no steps,
and then with every byte.

Origins cut what they have made into chunks themselves. Otherwise the offers alone would take 0.37% of each changed file, which is 15 MB beside a 4 GB pack's patch of 38.

## Who passes it on

| Option | Why not, or why |
|---|---|
| A first origin forwards the requests | Its peers would take a key's word from a node, for pins and quotas. The chain has one speed and one point of failure. Not built |
| Commit on one copy, and let repair do the rest | Breaks P2 |
| **The publisher keeps a link to each, and tells one to fetch from another** | Rights, pins, quotas and receipts are as they were. It uses repair's fetches, so the holder may be of 0.5 |

No origin is first. Each link claims the next tree when it is free. The three share the line, each origin passes on a third, and a slow one claims little.
A claim is passed over only if the whole upload has slowed to a quarter of its best pace, so a thin line is not mistaken for a slow origin.
That rule alone let one slow origin set the pace of a release that is one tree, since no other pace was ever seen: 25 s for 3 MB, with that origin at 1 Mbit/s.
So an idle link sends ballast after a second, and the claim is passed over if that goes twice as fast. Sending the tree itself as the test would double the bytes on every thin line.

A tree that needs under 16 KiB goes to each region with its recipe, so no raw bytes cross between regions. At first it went to [each origin](a-publishs-time.md).

Publishes of up to 64 MiB with no release go to each origin as before. Replays and live pieces do not shrink, and a fetch would add a sync and two round trips to their lag.

## Where the time goes

This was the first version. [A later entry](a-publishs-time.md) has the table as it is now.

Seconds from the start, in the middle one of three runs. The studio had four CPUs, and **all three origins shared four more**. For 0 A.D. each side had eight.
The limit is the line's time for a player's download and the studio's own, or the studio's processor time over its CPUs, whichever is more.

| | Blender, first, 100 Mbit/s | Its patch, 100 Mbit/s | The pack's patch, 1 Gbit/s | 0 A.D., first, 1 Gbit/s |
|---|--:|--:|--:|--:|
| Scanning | 0.1-0.5 | 0.2-0.4 | 0.2-1.1 | 0.1-1.0 |
| Compressing | 0.5-7.1 | 0.4-2.9 | 1.2-2.0 | 1.1-21.0 |
| Downloading the base | | 0.5-5.1 | 1.2-2.4 | |
| Comparing | | 5.1-10.2 | 2.4-2.9 | |
| Uploading, and origins' building | 7.4-35.0 | 10.4-17.7 | 3.2-12.9 | 21.6-54.6 |
| Checking and committing | 35.0-35.3 | 17.7-18.1 | 12.9-13.7 | 54.6-55.3 |
| The limit | 23.6 | 7.6 | 2.9 | 22.4 |
| Times the limit | 1.5 | 2.4 | 4.8 | 2.5 |
| 0.5.0 | 227 for its bytes alone, by calculation | 61, of which its bytes take 40 | Not run | Not run |

Before, the line was the limit. Now it is only for a first publish on a thin line. In the other three, the upload takes what the origins' processor time does:
27, 32 and 222 s over their CPUs. On hosts of their own, each with as many CPUs, that would be a third. This was not measured.

0 A.D.'s patch ran once, with twenty CPUs for the nodes. Of its 137 s, downloading the base took 30, comparing 53 and uploading 49, one after the other.

What stands in the way:

- **Origins pack every block that a patch touches,** at about 25 ns a byte, and each does it again. Letting one pack and the others fetch would save two thirds of that, and add a step.
- **A shifted pack is read, cut and hashed whole on each origin,** about 2.5 s a GB. The recipe says where its bytes are, so they could be borrowed with no search.
- **Nothing is sent until all is compressed,** since a tree's leaves commit to its file's digest and the plan is made at once. Finished blocks could go first.
- **The 4 processor seconds for the pack's patch are out of reach.** Hashing it for segments, for chunks and again before the commit was 29% of 3.5 s a GB, and copying it from the kernel over 10%.
  That alone is 5.5 s.
- **Names.** Widelands' patch sent 33 MB beyond a player's download, for 22,000 files. Each is offered, put and sealed at three origins, and looked up and committed at the registry.

## Wrong guesses

- **That a tree's turn is its latest file's.** One tree holds the last small files and the first small blocks. It came after the large blocks that are packed from those files,
  so their frames were sent: 2.5 MB for a patch of 0.55. It now comes between the files and the blocks.
- **That taking turns shares the origin fairly.** A turn may be 8 s or 0.2. An allowance now rests for as long as it has worked, if others wait.
- **That each upload may keep its own links to peers.** Any key could then spend an origin's handshakes and links there. They are now the origin's, 16 for each peer.
- **That the promise checker would notice an origin which stores zeros for what it fetched.** It did not, in three forms. A read, or the next release that borrows from those trees,
  finds the damage, and it is repaired within a second. The checker now searches the disks for a release that nobody reads.
