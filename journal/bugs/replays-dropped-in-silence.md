# Replays and video were dropped in silence

**How it showed.** New bytes under a used or expired name were passed over with exit 0. So were pieces with whole addresses, and
session data. A gap ended a stream, and a top playlist with no last line end never began one.

**Cause.** `--follow` remembered paths and not how they looked. Retired names were left out unread. The parser took any whole
address for another server's.

**Fix.** A file that changes is tried again, and a retired name's bytes are compared. An address that leads into the stream's
folder is a piece. A first playlist that gives its own files only other addresses is refused.

**Test.** `tests/cluster/publishing/loose/files.rs` and `streams.rs`.

**Cost.** Each look at a followed folder reads every file's inode. A rerun hashes retired files too.

Found by: testers of a studio's week, of publishers' rights and of outside standards.
