# A cut was counted before its reset

**How it showed.** `a_retire_resets_a_slow_reader_wherever_its_bytes_wait_and_no_other` failed once on a busy machine. Its message was not kept.

**Likely cause.** A connection counted its cut and then closed its socket. The tests of cuts wait for the count and then read, so
if the worker lost its core in between, they got what the kernel still held. A pause of 50 ms there made the test fail.

**Fix.** The cut is counted after the socket is closed. With the same pause the test passes.

**Test.** `a_connection_is_reset_before_its_cut_is_counted` blocks the count, and waits for the reset.

Found by: running the frontend's tests.
