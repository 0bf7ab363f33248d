# Two gets of one path left wrong bytes

**How it showed.** Two gets of a secret file to one path wrote into each other, and the first exited 0. A secret
get replaced a link and left its target old. Three public gets left 1 MiB of 60 under the real name.

**Cause.** Secret files had their own partial file, with no lock. The public one was locked, but a waiter only
checked that *some* file had the hidden name. By then it held the finished file, and renamed a third get's part
over it. A failed get also deleted the hidden name after it had let go of the lock.

**Fix.** One `Part` stores both kinds. It compares the locked file with the one that the name leads to, after locking
and again before it renames or deletes. A link whose target is missing is written through too. A secret file's
key is checked before the commit, as a public one's is, and so is each chunk's hash as it is read.

**Tests.** `replacing::` in the client's tests, and `a_secret_file_is_stored_under_the_lock_and_through_a_link`.

**Cost.** A secret download that 0.3.0 left as `NAME.ridgeline-partial` starts again. Taking that file over would
be unsafe, since nothing shows whether its writer is still running.

Found by: the audit of 0.3.0.
