# `key resign` signed a release before its files

**How it showed.** While a large release was being signed again, or after that was cut short, its manifest was served
and its files were not. An expiry could then retire them.

**Cause.** Names were signed in the order of the listing, in which a release comes first.

**Fix.** Releases wait for the last page.

**Test.** `a_release_is_signed_again_only_after_its_last_file`.

**Cost.** No release is back until all files are.

Found by: the audit of 0.3.0.
