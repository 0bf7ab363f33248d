# Uploads took twice the memory that an origin allows them

**How it showed.** Ten publishers sent, copied and published again 128 MiB each. The origin grew to 1.2 GiB, where the manual gives
uploads 512 MiB, and stayed near that. It did the same on a host of 512 MiB. A whole group gets the same uploads at once.

**Cause.** Reading a tree back went through a second buffer as long as the tree, and a tree that borrows was put together beside its
sent bytes. Neither was counted. glibc kept the freed buffers in each thread's arena. And the allowance ignored the host.

**Fix.** Direct reads go 2 MiB at a time, and both buffers of a borrowing tree count. Large buffers span enough address space that
freeing one unmaps it. Uploads get at most a quarter of the host's memory, but at least 128 MiB.

**Tests.** `many_publishers_keep_an_origin_within_its_memory_for_uploads` in `tests/cluster/publishing/overload.rs`, and
`uploads_take_a_quarter_of_a_small_host_and_the_largest_tree_always_fits` in `intake.rs`.

**Cost.** Fewer borrowing trees are under way at once: two for each publisher at worst, and not four.

Found by: a search for an origin's limits on memory.
