# A forgotten secret under a used name sent its file names

**How it showed.** A secret build was published without `--secret`, under an earlier public release's name. It was refused as other content, but the registry had been sent its paths.

**Cause.** A used name passes the check of secrecy, since a rerun must.

**Fix.** For a used name the command asks about one that is made up. If a secret is expected, no file is looked up until the manifest is known to be the published one.

**Test.** `under_the_name_of_a_public_release_no_file_is_looked_up`.

**Cost.** A round trip for a release's rerun. Beside a secret, other content is refused only once it has been read.

Found by: a review.
