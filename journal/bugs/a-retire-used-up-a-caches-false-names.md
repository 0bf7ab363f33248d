# A retire used up a cache's ration of false names

**How it showed.** After a launcher had asked for 16 files of a release that had just been retired, the cache looked up no new name for it for two minutes. Eight such launchers did that for all.

**Cause.** Every denial counted as a false name.

**Fix.** A name that is proved to be retired, or whose key is revoked, does not count. Its refusal is remembered for 4 s, so it costs no more than a live name.

**Cost.** A cache can refuse a name for 4 s after its retire is undone. Launchers then use edges.

**Tests.** `the_files_of_a_retired_release_use_up_no_ration_of_false_names`.

Found by: a review.
