# A restore lost a spread folder for good

**Showed:** uploads after the redo went to the first group, and the folder could then not be spread again.

**Cause:** the redo did not put spread folders back.

**Fix:** it does. An upload that came before the redo still kept the folder from being spread, for good. So origins, which know the lost account, now
seal no name in such a folder until the redo has spread it or delivery has resumed. Refusing every upload until then was not taken: the redo needs lost releases published.

**Tests:** `a_redo_spreads_a_folder_again`, `a_folder_is_spread_again_though_an_upload_comes_before_the_redo`, `a_folder_whose_lost_spread_is_discarded_takes_uploads`.

**Cost:** delivery waits for a redo if a spread folder was lost, and so do uploads into that folder.

Found by: a tester of restores.
