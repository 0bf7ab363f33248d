# A secret preload is fetched again

**Found by** a tester of clients. It is open.

**How it shows.** A preload without the secret holds the delta from the installed release. After a hotfix, the next preload finds no
delta from the hotfix, and downloads the whole build, though the launch could use what it has. Such a preload also leaves out a
`later` part that has yet to come, and does nothing for `--with` if the channel points to the installed release.

**Cause.** Only the secret says which manifest a held delta needs, and which blocks a part has.

**Why the short cure is wrong.** A complete preload could simply be left alone. But an install keeps only one earlier manifest, so
after a second hotfix the delta is useless, and the whole download would move to the launch. The preload has to keep its base's
manifest, which changes its format. That has not been tried.

**Tests,** expected to fail: `a_secret_preload_fetches_little_more_after_a_hotfix`, `a_secret_preload_brings_a_part_that_has_yet_to_come`.
