# An add-only key acted outside its folder

## How it showed

It published `RELEASE/setup.exe` under a release in its folder, and edges served that as a file of the studio's channel. An upload named `CHANNEL.ridgeline-rollout` barred
that channel's rollouts for good. One secret file made every later publish need `--public`, also after `key undo --now`.

## Cause

Only the names under `RELEASE/.ridgeline/` were guarded. A rollout needed names that anyone could take. The search for earlier secrets counted freed names.

## Fix

Such a key adds no name under a release, and another key's release is refused above its names. A full key for one folder is held to the same,
except under its own releases. A channel that points to a single file has no paths.
A rollout's rows ignore published names. A freed secret no longer counts.

## Test

`registry/tests/registry/added_files.rs`, `a_channel_that_points_to_a_single_file_has_no_paths`,
`no_published_name_is_in_a_rollouts_way` and `a_thiefs_secret_that_was_freed_makes_no_publish_need_a_flag`.

## Cost

The commit of a release in such a key's folder lists all of its names, and holds up the publisher's other commits meanwhile.

## What failed, and what is left

Until it is freed, such a key's secret still makes publishes ask for `--public`. A build machine's key may be add-only too, and ignoring its secrets could leak the next build.

Found by: a tester of keys.
