# A leader's crash just after long commits stops delivery (open)

**How it shows.** One replica of three is 400 ms away, with 2% loss. The leader is killed just after two long commits. Cached names get
503 for 2 to 16 s while both survivors say `ok`, in three aimed runs of four. With the far replica level, it never happened.

**Likely cause, by reading.** `Ahead::complete` drops the changes that it holds even if the append then fails, and completes all or none.
So the new leader sends the entries whole.

**Fix and test.** None yet.

Found by: a tester of the fixes.
