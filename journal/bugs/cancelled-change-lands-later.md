# A cancelled retire landed after its undo

Found by a tester of quorums.

**How it showed.** A large retire waited for a silent follower, and was stopped with Ctrl-C. `retire --undo` found the names live and exited 0. The retire then landed.

**Cause.** A signed order stays good for 32,768 entries, whether or not anyone waits for it. The undo found nothing to do, so it left no trace that the order could have met.

**Fix.** `retire`, its undo, `expire` and `publish --revive` first log a *fence* around their name, and only then read. Every replica refuses an order about those
names that was signed before the fence. An author that still waits has the seats confirm that refusal, and signs again. A deletion of channels is refused in the same way if their logs have grown.

A tester of this fix found that channels need fences too, since a `channel set` that changes nothing logs nothing. Theirs are kept apart, so a retire holds up no live stream.
Joining a key's fences from the fifth on also failed unrelated publishes of 0.4, so young ones now stay apart.

A rerun of `publish` that finds everything published puts up a fence too, and then looks at the name again. Doing so in every publish would cost each a commit.

Dropping a request when its link closes was not enough. The close may never arrive, and the entry may be in a log already.

**Tests.** `fences.rs` of the registry, and `cancelled.rs` for the commands.

**Cost.** One more small commit for each of those commands. A publish under the name sends its commit again. A command of 0.4 that meets a fence is told that its receipts are stale,
and puts up none itself. It is told so only after 3 s: a tester of upgrades found that it spent all its tries on orders from the same moment
(`a_fence_fails_no_publish_of_0_4`).
