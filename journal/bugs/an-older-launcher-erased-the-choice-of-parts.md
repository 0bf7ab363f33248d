# An older launcher erased the choice of parts

**How it showed.** A rollback brought back a launcher of 0.3.1, which updated once. The next release with parts was then installed with its defaults.

**Cause.** That launcher's files count as the later record, and have no parts.

**Fix.** The choices are read from our own record, which it leaves alone.

**Still open.** Its `verify` finds nothing installed until it has run `update`. Writing its files too would make 0.4.0 take those for the later record, and lose the choice of parts and the game's label, for which they have no room.
Both programs are released. One needs the file `install` to be there and the other needs it to be absent, so no install suits both.

**Tests.** `releases/older_launchers.rs`.

**Cost.** None.

Found by: a tester of installs.
