# A secret file replaced a release on its channel

Overtaken by [secrecy.md](../secrecy.md).

**How it showed.** `publish FILE NAME --channel STABLE --secret S` exited 0, where a public file needs `--allow-kind-change`.

**Cause.** A secret file is published as a release of one file, and the registry compares only those kinds.

**Fix.** `publish` compares with the manifest of the channel's release, which it reads for the delta anyway. Only the secret opens that, so
`channel set` cannot tell, nor can a publish that makes no delta. A mark beside the release would show everyone which it is, and earlier ones have none.
For those cases players have a guard of their own.

**Test.** `a_secret_file_does_not_take_the_place_of_a_release_on_its_channel_nor_the_other_way`.

**Cost.** Nothing.

**Still open** in those cases. `channel_set_does_not_put_a_secret_file_in_the_place_of_a_release` is expected to fail.

Found by: a tester of the clients.
