# A lost race for a name left a copy that no hold ended

**How it showed.** Two publishers sent one file beside different neighbours. After its retire and its hold, origins still had the bytes.

**Cause.** The name kept the winner's tree. The loser's leaves were never bound, and such leaves stayed for as long as any neighbour.

**Fix.** When a tree gets its first name, its other leaves count as ended until a name takes them. They are erased once their uploads are abandoned.
A tree that a restore may have touched is left as it was.

**Test.** `the_loser_of_a_race_for_a_name_keeps_no_copy_beyond_the_hold`.

**Cost.** An origin that copies a tree between two commits of one publish may have to fetch its last leaves again. Trees from before this version keep such leaves.

Found by: a tester's lead.
