# A file that was freed alone was no longer a part of its release

**How it showed.** A release was purged, one of its files was freed, and the release was published again. An expiry or a `retire` then
took that file while the release was a channel's target.

**Cause.** The registry takes a file for a part if it was first bound before the release was. Freeing a name starts its history anew, and
the release kept its own.

**Fix.** The leader also takes a file for a part if its name was bound when the release first was, whatever became of it since. It checks
that before it logs a retire or chooses what expires. The log's rule is unchanged, so replicas of 0.3.0 still agree. `retire` goes by the
same rule when it chooses the files that go or come back with a release.

**Test.** `a_file_that_was_freed_alone_is_a_part_of_its_release_again`,
`a_file_that_was_freed_alone_and_published_again_still_goes_and_comes_with_its_release`.

**Cost.** The leader decides each retire twice.

Found by: a tester of the registry.
