# `get -o /dev/stdout` added its report to the bytes

**How it showed.** Into a pipe, the command exited 0 with "99 B verified in 0.05 s" after the content.

**Cause.** Only `-` was known to mean stdout, so the report was written there too.

**Fix.** The three paths of stdout mean `-`.

**Test.** `no_report_follows_the_bytes_when_stdout_is_named_by_its_path`.

**Cost.** None.

Found by: a tester of the clients.
