# A user who could write a folder could misdirect root

**How it showed.** A user swapped a folder of root's install for a link, and root wrote elsewhere. `get` of one file as root followed anyone's link.
In an unprivileged container the opposite happened: root took the host's folders for those of the user `nobody`, and became that user.

**Cause.** Only the owners of the folders above an install were judged, and not their modes or the folders inside. An owner who is not mapped has the id of `nobody`.

**Fix.** Root enters no folder of an install that another user owns, or in which one may rename its files. A sticky folder passes, and what is in it is checked.
For one file, root follows no link that another user may have made, and holds a folder that they could swap by its handle. Becoming that user was
not chosen, since whoever planted a name in `/tmp` would then get root's secret file. `O_NOATIME` tells an unmapped owner from the real `nobody`.

**Tests.** `root_enters_no_folder_in_which_a_user_could_swap_one_for_a_link`, `root_enters_no_folder_that_a_user_makes_meanwhile_in_its_sticky_install`, `releases/other_users.rs`.

**Cost.** Root cannot install on a volume of mode 777, as NTFS and some containers' volumes are by default. The error says what to change.
Opening every path by handles would avoid that, but [that experiment](../../experiments/guarded-links/README.md) had two ways round it.

Found by: a review. The container's case by a tester who read the system's manuals.
