# `retire --now` said "deleted" of bytes that stayed

**How it showed.** A small file's bytes stayed on the origins while another name of its tree was live or held.

**Cause.** Origins delete whole trees, and the command did not look at who shares them.

**Fix.** If the names do not fill their trees, it finds the names that share them, says "withdrew", and lists those. The
bytes still stay until they are deleted too.

**Test.** `deleting_a_file_says_which_names_keep_its_bytes`.

**Cost.** In that case it reads all of the publisher's live and held names.

Found by: the audit of 0.3.0.
