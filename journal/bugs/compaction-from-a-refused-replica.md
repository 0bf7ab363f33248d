# Nodes took a compaction from a replica whose bulletins they refused

**How it showed.** A replica ran alone from an old disk, retired some names and signed a compaction. No node followed it, but
they all asked it for compactions, and took one. Edges then gave 404 for live names at those positions.

**Cause.** A compaction names an era and a size but no root, and only its signer and its era were checked. The root cannot be
added, since released launchers decode the record.

**Fix.** Before it takes a new compaction, a node asks the same parent for a bulletin. That must be one that it would follow,
and must cover the compaction's size. A node whose catalogue turns out to have diverged forgets its compaction.

**Test.** `a_parent_whose_bulletins_are_refused_gives_no_compaction`, in `follower/tests/following/compactions.rs`.

**Cost.** One more link and one round for each new compaction.

Found by: the audit of 0.3.0.
