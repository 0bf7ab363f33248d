# A folder from a backup could not expel a node

**Showed:** the expulsion of a node that had changed since was refused for its serial, and a newer node was "not found".

**Cause:** records were made from the folder alone.

**Fix:** `expel` signs past the registry's row. Rows are unsigned, so it never takes the row's key, and bounds its serial. Other
changes of such a node are refused before anything is written: rotating twice would have readmitted an expelled one.

**Tests:** `a_folder_from_a_backup_expels_nodes_that_have_changed_since`, `a_refused_change_leaves_the_operators_records_alone`.

**Cost:** `apply` refuses such a folder until those nodes are expelled.

Found by: the audit of 0.3.0.
