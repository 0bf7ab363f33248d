# A secret build stayed served in the clear

**How it showed.** A studio's first secret build was published without `--secret`, and stopped after its first commit. The rerun with
`--secret` exited 0, and the files of the first run were still served to anyone.

**Cause.** A secret release gives its files no names, so nothing looked at those that were there.

**Fix.** A new secret release is refused while a live name under it has the path of one of its files. The refusal also lists the other
names there, which may have been renamed since. The command lists the folder and compares, so the registry hears of no path. Comparing
lengths too was tried first, and missed a file that had been built again.

**Test.** `a_secret_build_is_refused_while_a_publish_that_was_cut_short_serves_its_files`.

**Cost.** One listing. A file that is meant to be public as well must be published after the release.

Found by: a review of the publisher's commands.
