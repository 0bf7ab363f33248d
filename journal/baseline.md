# The baseline

The tag `baseline` is commit `7e63c28150f31b34157c7f4a5b920c7e11676c57`: the first build in which
every role was a real process and a download was verified at every hop. It had one plain socket for
each worker and no defence in the kernel.

## Its figures

`ridgeline lab bench` with no options: one edge worker on one core, a warm cache, 64 players, 32
files of 16 MiB with Zipf popularity, every byte checked. The flood is 2 million fake roots and 1
million false names a second. The run had 16 cores of a busy 32-core AMD EPYC machine, on loopback,
so the attackers fell short of the rate that was asked for.

| Run | No flood, MB/s | p99, ms | Flood delivered, packets/s | Under the flood, MB/s | Kept | Failed downloads |
|---|---|---|---|---|---|---|
| 1 | 2,637 | 4,685 | 2.40 million | 3.8 | 0.1% | 31 |
| 2 | 2,798 | 1,937 | 1.97 million | 11.5 | 0.4% | 14 |
| 3 | 2,620 | 4,261 | 2.38 million | 4.5 | 0.2% | 13 |

Two things stood out. The flood did not slow downloads, it ended them: honest requests shared one
receive queue with it, and the kernel dropped both alike. And even in peace the players were served
very unevenly (Jain's index 0.37 to 0.46), so the p99 was 18 to 41 times the median.

Also at this commit, on `ridgeline up --loss 2`, a 2 GiB file was published in 3.0 s with a peak of
37 MB, and came back identical through `get` in 32 s with a peak of 46 MB, and through curl in 12 s.
