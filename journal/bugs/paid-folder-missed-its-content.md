# A folder was said to need a ticket while its content stayed free

**How it showed.** `--require-ticket` took a channel, a trailing space or the wrong case, and exited 0.

**Cause.** Nothing compared the folder with what is published.

**Fix.** A folder with no names is refused if it has a channel to a free release, if a used folder is spelt almost the same, or if
it has an outer space. Any other empty folder is taken with a warning, since a sale should begin before the first publish. For
that order, `publish --channel` refuses a free release for a channel in a paid folder.

**Test.** `a_folder_that_misses_its_content_is_refused`, `a_channel_in_a_paid_folder_is_not_given_a_free_release_by_mistake`.

**Cost.** A few listings for a folder that is empty.

**What failed, and what is left.** Closing a release by its channel would break the promise that a channel opens and closes
nothing, and the release's own name would stay free.

With the root key offline, `overlay submit` makes the same checks, and exits 2 after its commit. Holding the account back would leave its other folders free.
Origins and replicas may list names for that, since they store them all anyway. A relay may not, and says so
(`a_folder_in_the_wrong_case_is_pointed_out_with_the_root_key_offline`).

Found by: testers of a studio's week, and public reports.
