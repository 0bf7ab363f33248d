# `publish --each` can publish half of a file

Overtaken by [A name is bound only on a sign](../signs-of-the-end.md).

**How it shows.** A writer closes a replay between two writes, for over 2 s. The first part is published, and the name keeps it.

**Why it is open.** On the disk, a closed file that will grow is the same as a finished one. Only its writer knows, and it can already say so by
renaming the file. These were considered, and none was built:

| Option | Why not |
|---|---|
| Wait longer | Some writer pauses longer still, and every replay is late |
| Bind the name again once the file has grown | Caches and players rely on a name's content never changing |
| Retire the name once the file has grown | Readers have had the half by then, and a stray edit would withdraw a sound replay |
| Publish only what was seen to be renamed | A single run sees no renames, and most servers keep one name open until they are done |
| Demand a marker file for each | It is sound, but no server that is not changed for it could publish anything |

Refusing to run without the user's word [was built](../../experiments/stated-completeness/README.md), and not taken. A rerun and `--follow` both report a file that has grown.

**Test.** `a_file_that_is_closed_between_two_writes_is_published_whole` is expected to fail.
