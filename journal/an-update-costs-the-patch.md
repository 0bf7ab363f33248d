# An update costs the patch, not the game

## The problem

A patch of 38 MB to a pack of 4 GB read 12 GB, wrote 4 GB and needed 4 GB free. The survey hashed the pack, the stage copied it on one core, the download
began only then, and the check read it all again. With 200,000 files, a run with nothing to do took 4 s and wrote 47 MB.
[Today's figures](../docs/performance/updates.md) are apart. Those here are single runs on a very busy machine, and show only the size of each step.

## One pass

BLAKE3 is a tree, so a file's digest can be put together from sections that are hashed in any order. A staged file is hashed as it is written, by the copy and the
download alike, and the two run side by side. Parts of a section wait in memory, up to 16 MiB in all, and only the other sections are read back.

The copy checks no chunk, and a long file is taken by its stamp. The digest then covers what was copied, and the chunks that were not are read apart. Any surprise has one
answer: the call starts again and reads everything. That took the place of a fallback for each kind of surprise.

**A wrong guess:** that bytes which were hashed on their way to a file are in it. When a staged file was deleted in mid-download, the next write made it again, and a file
with a hole passed its check. So did one that another program had written to. Now such hashes count only for a long file that we alone could write from its
first byte to its check: by a lease on Linux, which is given up as soon as anyone opens the file, and by the sharing mode on Windows. Every other file is read back, which for many short files
has not been timed. A file's times cannot show another's write, since our own go on beside it.

## Which way for a long file

| A 1% patch to 1 GB | Read, MB | Written, MB | Spare, MB |
|---|--:|--:|--:|
| Whole, in one pass | 1,051 | 1,005 | 1,003 |
| In place, where assets keep their offsets (the patch is 8 MB) | 41 | 42 | 29 |

| Question | Options | Chosen |
|---|---|---|
| What proves a file that is not read? | Equal chunk hashes in two signed manifests have only 64 bits. Hashes in the manifest would break launchers of 0.3.1 | Nothing does, so it is read. See below |
| The size of a section | By calculation 256 KiB writes over 8 times the patch | 64 KiB, whose hashes are 0.05% of the game |
| How are they staged? | A sparse file takes its whole length on NTFS and FAT | End to end |
| After a kill | Going forward needs no old bytes, but may finish a revoked release | Back, with the code that a failure uses. It first requires every byte to be old or new, and the result to have the old digest, so a file that the player has changed since is left alone |
| Is the file in use? | `/proc` misses other users and containers | A write lease on Linux, which also makes a later opener wait. No sharing on Windows, and a cut of one byte to find a mapping |
| Shifted packs with little room | Shifting within the file needs a log as long as the file, or a sync for each window | One file at a time, keeping the chunks that it drops |

**A wrong guess:** that section hashes which the install keeps can stand for the bytes that stay. They added up to the digest, but said only what the file had once held.
Rot changes no time, so it outlasted the patch and the update exited 0, where 0.3.1 had mended it. No file system that players use tells of rot without a read.
So the pack is read once, on all cores and beside the download, and the kept hashes are gone. The goal for bytes read is given up, and the first table's 41 MB are now 1,040.
A file that has its stamp but other bytes is mended in place. The test changes the image under a mounted disk, and has the kernel drop its copy of the pack.
`verify` once mended an edited pack in place too, and kept only the difference. The player's mod was then lost if they deleted the pack and updated. So an edited file is kept whole again.

**Another:** that the stage stays as it was checked. Its sync and the proof of the key come before the commit, and a write in that time was installed.
A file's stamp is now taken before its hash, a tick after our last write, and is compared at the rename. Sections that go into a pack, or back, are hashed as they are written.
Reading everything again at the commit would only have moved the gap.

Files take turns only when room is short, because their copying cannot overlap the download, and the game cannot start meanwhile.
A pack that is open frees no room, so one that a scanner had open at the moment of the plan once got the update refused. The plan now waits a little in that case.
**A wrong guess:** that deleting a pack frees its room. Under a snapshot the second pack did not fit, and neither did the way back. Watching the free space after the first
would be too late, and room for the way back would double what turns need. So the plan asks FIEMAP for shared extents, and takes ZFS and bcachefs to have them. Only XFS was tried.

That cut needs the old file's last section in the log, even where the file only grows. A power cut can keep an overwritten block and lose the file's new times,
so the record stops trusting the stamp before the first write. The way back after a failure checks the file as the one after a kill does, since the lease ends with the patch.

The first sweep of faults numbered every write. Threads took turns differently in each run, so most steps inside the patch were never hit. The test noticed because it counts the mixed files that it has seen.

## Many files

| Change | Gain, for 100,000 files |
|---|---|
| Read the record once, walk the sorted lists side by side, `stat` on all cores, and write nothing that is unchanged | Nothing to do: about 1.4 to 0.45 s |
| Answer that case from the record and the stamps alone | 0.45 to 0.12 s |
| Stage a new folder in its final shape. A fifth of the time was spent waiting for the one stage folder's lock | Install: 9.8 to 5.7 s, though on another file system |
| Sync up to 4,096 files each by itself, side by side | One update had waited 50 s in `syncfs`, beside other programs' writes |

| Later change | Gain, for 200,000 files on a busy Zen 5 |
|---|---|
| `syncfs` during the download, whenever 4,096 more files are written. The kernel had begun on none, and the last sync took a third of the time | Install: 12.8-15.5 to 10.8-12.4 s, in three runs of each in turn |
| One path buffer for each thread | Nothing to do: 0.34-0.39 to 0.25-0.31 s, in two runs of each |

## Large games

A plan looked up every chunk in turn, and each look-up missed the processor's cache several times. They are now made in batches on all cores, with one search where there were two.
Together those took the plan of 25 GB from 4.2 to 0.64 s. The estimate of `channel set` indexed all of the old release, and now looks only at changed files.

## Publishing

Chunks whose bytes are evenly spread, and that are either new or moved as they were, get a patch of their own by zstd alone. Evenness is not enough by itself: noise with scattered corrections needs bsdiff.

| Processor seconds; download in MB | Before | Chi-squared up to 400 (chosen) | Up to 2,000 | That, at level 3 |
|---|--:|--:|--:|--:|
| A shifted pack of 1 GB | 31.7; 14.82 | 5.0; 14.82 (at level 3) | | |
| Panda3D's wheel as one zip file | 56.6; 34.62 | 55.4; 34.62 (at level 3) | 4.8; 35.13 | 5.5; 35.31 |
| The same, unpacked | 36.3; 4.83 | 35.2; 4.83 (at level 3) | | 37.6; 4.83 |
| LZ4 bundles of its files | 29.4; 4.13 | | 25.0; 4.13 | |

The looser bound lost, since every player pays its 1.5%, and another zip file may cost more.

| Later change, on a busy Zen 5 | Gain, from one or two runs |
|---|---|
| Cut a long file in stretches on all cores, guess its cuts from the base, and sign from the same pass. These were not timed apart | A patch to 1 GB: 9.5 to 7.5 processor seconds, and 3.6 to 2.1 s |
| Grow no buffer for a short file, in the scan or the search for keys. A quarter of the samples were in glibc's allocator lock | A patch to 100,000 files: 87-103 to 46-49 processor seconds |

A FastCDC cut depends on the byte after it. So a guessed chunk counts only once the next has matched too, or a release would depend on its base.

## Memory

An update held both manifests, encoded and decoded. Now the installed one stays on the disk and is decoded through a window, and the new one's bytes are freed once they are stored.
With 100,000 files that took 208 MB to 172. Running steps side by side (the record and the manifest, the read-back and the sync, the two last checks) gained 20% of an update on tmpfs,
but nothing that could be told from noise on ext4.

## What is left

- **Publishing many small files** still compresses and sends every block, since each has an edited file. Keeping the old frames would make a release depend on its base, and a rerun must
  give the same bytes. Shorter frames would lengthen every first install. A frame must unpack to exactly its chunks, so an overlay of edits needs a format that launchers of 0.3.1 refuse. None was built.
  0.3.1 sends the same 564 MB for this input; its 457 MB were of other files. zstd is over half of the time, and the frames' level 9 alone takes more than the goal.
  Choosing the x86 filter by a sample would save about a tenth, but a publish could then no longer mend the blocks of an earlier version. Short files are no longer sampled, which changes no byte. Its gain was lost in the noise.
- **Publishing a pack** still reads it over three times: to cut it, for its changed blocks, to cut it again into the longer chunks of origins, and for the last check. One size of chunk for both would save a pass.
- **Two costs are unexplained.** A patch to 4 GB with stable offsets took 19 s to publish, where a shifted one took 4.7, so probably one target gets bsdiff on one core.
  And the first round of a shifted update took two to four times the processor time of later ones. The copiers may spin on the file's lock while the VM gets fresh memory. Neither was profiled.
- **An update of many files** still decodes two manifests, checks every path twice and writes the whole record twice. A record of changed rows would end most of that.
  No one step is over a tenth of its time, and two thirds of it are on one core.
- **Memory:** two decoded manifests take about 2.3 MB for each GB of the game, and a first install also lists every chunk's place.
- **Nothing to do** once took the full plan with 200,000 files, and wrote nothing. The likely cause is one time of change that was by chance a multiple of 10 ms, which is never believed. Hashing such a file in `untouched` would do.
- **Windows** was tried only under Wine. NTFS fills a file with zeros up to a write far ahead, which a fast download beside a slow copy may cause. ReFS's block cloning is not used.
