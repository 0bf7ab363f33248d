# `get` wrote into another user's partial file

**How it showed.** In a shared folder, a secret file ended up in the partial file of another user's killed download, which they could read.

**Cause.** The partial file's name can be foreseen, and whatever had it was used. The result also took the mode of any file that it replaced.

**Fix.** A partial file is resumed only if it has one name, and the owner and at most the mode that a new one gets. That is found by making one, since some disks
show one owner for all files. Any other is removed. Another user's file in a shared folder passes on no mode beyond the umask, and their pipe there is refused.

**Test.** `get_gives_its_bytes_to_no_file_that_others_can_read`.

**Cost.** In a sticky folder, another user's partial file cannot be removed, so `get` asks for another name.

Found by: a review, and a tester of installs.
