# A purge misjudged which names keep its content

## How it showed

A secret release was "deleted" while the next one served the leaked file. A release with a `--game` label was never "deleted", since every build has the same label.

## Cause

Other copies were found by digest alone. Secret files have no digests of their own, and a label is a file.

## Fix

A label is not content. A purge of a secret release lists every other live or held secret release.

## Test

`a_purge_lists_the_next_secret_build_but_not_one_that_only_shares_its_label`.

## Cost

A secret release is only "withdrawn" while the publisher has another, even one with nothing in common.

## What failed, and what is left

Comparing the two secrets' check values was rejected: a rerun no longer has the manifest, and a release under another secret still serves the file.

Found by: testers of purges and of a studio's week.
