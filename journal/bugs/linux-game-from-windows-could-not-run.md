# A Linux game that was published from Windows could not run

**How it showed.** None of its programs was executable.

**Cause.** Windows has no such bit, and no file was marked.

**Fix.** There a file is marked if it begins as a script, an ELF file or a Mach-O file.

**Test.** `a_linux_games_programs_are_marked_where_no_bit_says_so`.

**Cost.** Listing a build opens each file on Windows. Such a build that 0.4.0 published from Windows now has another manifest, so it needs a new name.

Found by: a review of the documents.
