# A flood fails downloads, and costs leases

## Leases

**Showed:** behind a flooded core, up to 51 downloads failed because their edges had lost touch with the registry.

**Cause:** the core [had no cookies](bug-flooded-core-had-no-cookies.md), and lost 70% of all packets. And a round's time-outs doubled, though its socket asks for linear
ones: Linux gives those only after the first slow start, which BBR never leaves on so thin a stream. With a floor of 200 ms, as before Linux 6.15, a lost
request was sent again 5 times in 4 s under BBR, and 10 times under CUBIC.

**Fix:** both ends of a link of rounds use CUBIC, and BBR only for a long reply. No download failed in six runs of a flooded core, nor in three with the two
options of Linux 6.15 turned off. It has not run on 6.12 itself.

**Test:** `a_link_of_rounds_has_bbr_only_for_a_long_reply`.

**Cost:** a long reply starts from CUBIC's window.

**Open:** a cold edge with one receive core, which lost two thirds of its packets, failed 5 downloads in one run of three. We did not find whether it lost
its lease or its parent. In three more runs each, in turn, none failed, and it got 248-285 MB/s with this fix and the nudges, and 228-256 without.

## A crowd

**Showed:** of 10,000 plain HTTP players at two workers and two receive cores, 1,500 to 2,250 downloads fail, and none in peace.

**Cause:** stock TCP backs off past the player's 5 s. In one run the players had 1,567 sockets at their third time-out or later, and the edge had 799 that were idle for 3 s, of which 8 had
bytes waiting. A quarter to a third of all packets find the receive queue full. Repeats fare worse than first tries, probably because the kernel's timers send them in
bursts. A wait for a turn, of up to 3.75 s, counts against the same 5 s. The filter passed enough: with a third receive core, a twentieth is lost and 0 to 8 downloads fail.

**Tried:** an edge cannot make a peer send again, so only less loss helps. In a profile the filter is a fifth of a receive core, with the first touch of each frame, so no
change to it makes room. Three queues on four cores failed 346 and 699, and halved goodput or worse. Without the rig's pauses of 50 ms, 1,121 failed.

**Fix, in part:** hosts with five cores or more now leave three to receive.

**Open:** `no_download_of_a_crowd_fails`. Left to try: a shorter wait for a turn during a flood, four receive cores, and a real card, whose frames cost far less.

Found by: the audit of 0.3.0.
