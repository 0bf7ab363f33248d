# The rig measured a virtual machine's first touch of memory

**How it showed.** On new virtual machines, `target/10000` sometimes collapsed in peace, to as little as 2 Gbit/s. Later trials gave 24.

**Cause.** A thread there touches new memory at 0.25 GB/s, and used memory at 5. The edge frames 2 GB as the players arrive, which took 22 s and not 4.
The lines ran up to 31 ms late, probably because they too waited for new pages. With 40 GB touched first, three trials gave 23.3-23.6 Gbit/s.

**Fix.** The lines have their blocks before the first packet. Before a trial with real players the rig touches the memory that they will need,
and frees it as they arrive. Where real players use datagrams, a warm edge is first asked for each run by datagram, until it frames no more. No player, window or verdict has changed.

Figures from before that warming are of an edge that framed the file as the crowd arrived, which is harder. No row measures that now.

**Tests.** `filling_the_first_blocks_touches_no_new_page`, `a_warm_edge_has_framed_its_files_before_real_players_come`. No test can see a host's pages.

**Measured.** Single runs on a Zen 3 gave 20.4 Gbit/s in peace in `target/10000-tenth-cold`, and 20.1 in `target/10000-http`. None failed, and the lines ran
0.6-0.7 ms late. Neither was the machine's first trial, and `target/10000` itself has not run again.

**Cost.** Such a trial briefly holds 1 MiB for each player and twice its files, up to half of the available memory.

Found by: a review of the collapses of `target/10000`.
