# `--older-than --now` broke a young release that was held

**How it showed.** A release had a file that was published long before it. Once the release was retired, deleting by age took that file,
and the release's blocks with it, so the retire could not be undone.

**Cause.** Only live releases kept their older files.

**Fix.** A held release that is not due keeps the files that its manifest lists, or all older names if no origin gives that.

**Test.** `deleting_by_age_takes_no_old_file_from_a_young_release_that_is_held`.

**Cost.** Those files stay until the release is due, or its hold ends.

Found by: a review of the publisher's commands.
