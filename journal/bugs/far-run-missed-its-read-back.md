# A far run missed its read-back on a loaded machine

**How it showed.** `lab check --aim lone-replica --apart 350`, seed 92200, found 22 acknowledged names unread 20 s after healing. Every
origin had them. The machine's load was about 150.

**Cause.** Two faults of the checker. It read back in passes, and the second pass waited 18 s for one file of 6 MB, so names that had timed
out in it never got a third try. They had timed out in two stalls, in which even idle links between replicas failed. The emulated network's
device queued only 500 packets, and lost the rest whenever its one thread was off the CPU. At a load of 200 to 370 that was 7,755 packets of
1,075,989, in bursts, in a run that asks for no loss.

**Fix.** Each name is tried again by itself, within the same 20 s. The device queues 30,000 packets.

**Test.** That run. It has passed twice since, the second time with none of 1,206,057 packets lost.

**Cost.** None.

**Two other failures at such a load** left no log. `a_dead_registry_is_named_as_the_cause` failed 7 of 80 runs with 40 at once on two
busy cores. In six, the set-up's handshakes outlasted their 5 s. In one, the edge did not greet within the test's 4 s, and the command
truthfully said that no edge had answered. `real_processes_keep_the_promises` failed 3 of 3 with three at once on four busy cores. The
checker kills a command after 6 s, and hardly any finished in that time; its own timers ran up to 10 s late. The failures that were read
were all of progress. That these starved runs show the first failures' causes is likely, but not proved.

Found by: the promise check.
