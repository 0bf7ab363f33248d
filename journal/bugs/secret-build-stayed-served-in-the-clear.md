# A secret build stayed served in the clear

Overtaken by [secrecy.md](../secrecy.md).

**How it showed.** A studio's first secret build was published without `--secret`, and stopped after its first commit. The rerun with
`--secret` exited 0, and the files of the first run were still served to anyone.

**Cause.** A secret release gives its files no names, so nothing looked at those that were there.

**Fix.** A new secret release is refused while any file under its name is live. The command lists the folder, so the registry hears of no
path. `--allow-public-files` lets through those that are not at the path of one of its own files. Blocks and deltas count too,
unless they begin as a secret run's do.

Two narrower rules were tried first. Comparing paths and lengths missed a file that had been built again. Comparing paths missed a build whose
folder had been renamed, or that had become a single file. The catalogue does not show which names one publish bound.

**Tests.** `a_secret_build_is_refused_while_a_publish_that_was_cut_short_serves_its_files`,
`a_secret_build_is_refused_while_files_that_it_has_since_renamed_are_served`,
`a_secret_build_is_refused_while_a_public_delta_or_block_of_its_name_is_served`, `the_parts_that_a_secret_publish_left_do_not_stop_its_rerun`.

**Cost.** One listing. A trailer that was published under the name first needs that option.

Found by: a review of the publisher's commands.
