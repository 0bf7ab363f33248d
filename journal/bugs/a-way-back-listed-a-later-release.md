# A way back listed a later release as an ancestor

**How it showed.** After `channel set STABLE game-1 --delta-from game-2`, each idle update deleted a preload of game-2. The launch also counted as a rollback, and left a changed `once` file that game-2 ships as any other.

**Cause.** A release with no list of ancestors gets one with its first delta, whichever way that goes. Launchers take the listed releases for earlier ones.

**Fix.** It gets none if the base names it as an ancestor, or if the channel has had it and the base was published later.

**Test.** `a_delta_for_the_way_back_does_not_make_the_next_release_an_earlier_one`.

**Cost.** Players find no chain of deltas to such a release, as they never did to one that had a list. The delta itself is still used. A list that is published already stays.

Found by: a tester of the clients.
