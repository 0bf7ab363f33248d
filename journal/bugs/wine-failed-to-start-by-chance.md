# A test under Wine failed now and then

**How it showed.** A Windows command ended with no output, once in a full run and once in 2,390 repeats. With its messages on, Wine said
that it had "failed to map the shared user data".

**Cause.** Windows has a fixed address for that page. Linux starts the heap of Wine's loader at random within a gigabyte that includes
it, so a program now and then could not start. None of our code had run.

**Fix.** The tests start Wine with `setarch --addr-no-randomize`, which puts the heap at one place below that page. They assert the same.

**Cost.** None.

Found by: the full test run.
