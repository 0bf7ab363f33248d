# Many preloads at once hung a client for good

**How it showed.** 200 threads that preloaded through one C client never returned, and had no time-out. In Rust, one preload hung on a
runtime with four blocking threads.

**Cause.** Each download parked four of the runtime's blocking threads until it ended, and needed more of them to get there.

**Fix.** A writer takes a thread only while jobs are ready. Threads of its own were not used: the runtime would not wait for them, and a
program may unload the library once it has closed its client.

**Test.** `a_download_needs_only_one_blocking_thread`.

**Cost.** A hand-over between threads for each burst of jobs.

Found by: a tester of the clients.
