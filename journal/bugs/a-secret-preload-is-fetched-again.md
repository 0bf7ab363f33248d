# A secret preload was fetched again

**Found by** a tester of clients.

**How it showed.** A preload without the secret held the delta from the installed release. After a hotfix, the next preload found no
delta from the hotfix, and downloaded the whole build, though the launch could use what it had. Such a preload also did nothing for
`--with` if the channel pointed to the installed release.

**Cause.** Only the secret says which manifest a held delta needs, and which blocks a part has.

**Fix.** The preload keeps the installed manifest beside the delta, as the bytes of that release's name. A later preload goes on with that delta if
the installed release still has fifteen sixteenths of that manifest's bytes, and fetches the rest from the earlier release. The launch applies the delta to those and the kept manifest. The file has no new kind of record.
`--with` now preloads the whole of the installed release, as it does any other.

Leaving a complete preload alone would not do. An install keeps only one earlier manifest, so after a second hotfix the launch could not have used the delta.

**What that broke.** At first the rest was left for the launch. A tester showed that a hotfix of four bytes then moved a whole build there, since one missing chunk voids a patch of 8 MiB.
Another showed the same once a second build of the secret release was preloaded: that preload took the delta from the first build, and looked at no base.
It now fetches what is lost of every preload's base, and the launch looks for those bytes in every preload.

**Tests.** `a_secret_preload_fetches_what_hotfixes_take_from_its_patch`, `a_secret_preload_of_a_second_build_fetches_what_a_hotfix_takes`,
`a_secret_preload_fetches_little_more_after_a_hotfix`, `a_secret_preload_outlasts_any_number_of_hotfixes`,
`a_secret_preload_takes_the_whole_release_once_its_base_is_gone`, `a_secret_preload_brings_a_part_of_the_installed_release`.

**Cost.** The manifest's room, if the disk has it, and a download of what the hotfix took away. For a build of 11 MB, the second preload fell from 5.8 MB to 65 kB or less.
A launcher of 0.4.0 that comes back with a rollback cannot use the kept manifest.
After a second secret build, a preload does not fall back on the whole build: if the base is retired, has another secret or has lost over a sixteenth, the voided patches are left for the launch
(`a_secret_preload_of_a_second_build_outlasts_its_base`).

**Keeping instead of fetching.** All that still lost to a hotfix with no preload after it, 12.6 MB for one byte of a 12 MiB pack, and to an earlier release that was retired or had another secret.
The hotfix has those bytes on the disk as it replaces them. So it now adds them to the oldest preload that waits, up to a sixteenth of the game and half of the spare room. That needs no secret, no network and no
second call, and serves public preloads too. The fetch stays for a hotfix that kept nothing, and now counts a file as lost that has moved into an absent part.
The tests are `a_secret_preload_outlasts_a_hotfix_just_before_the_launch`, `a_preload_with_a_new_secret_fetches_little_more_after_a_hotfix`,
`a_secret_preload_fetches_what_a_hotfix_has_not_kept_for_it` and `a_secret_preload_fetches_what_a_hotfix_moves_to_an_absent_part`.

**What is left.** A `later` part that has yet to come is left for the launch (`a_secret_preload_brings_a_part_that_has_yet_to_come`). Without the secret,
only the whole release is sure to have it. Every new player whose launcher preloads between `--first-parts` and `--complete` would then download the game twice,
so that takes `--with`. Preloading the installed release's own copy of the part would avoid that, where that release is public. It has not been tried.
