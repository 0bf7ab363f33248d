# An update installed a release that had been retired meanwhile

**How it showed.** A player had preloaded a release, and was staging it. The studio rolled the channel back and retired it. 15 s later the update installed it, with exit 0.

**Cause.** Only a download that failed showed a retire. Before the commit, only the key was asked about.

**Fix.** Before it commits another release, an update opens that name again. If it is gone, the update follows the channel as it does after a failed download.

**Test.** `a_preloaded_release_that_is_retired_before_its_commit_is_not_installed`.

**Cost.** One look-up for each update that brings another release, if anything has been published or retired meanwhile.

Found by: a tester of the clients.
