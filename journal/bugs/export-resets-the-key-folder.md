# Exporting again resets a publisher's `keys` setting

**Shows:** the setting goes back to `keys` in silence. The record of what was signed stays in the other folder, so `key resign` skips those names until the setting is put back.

**Cause:** an export writes keys only into its own folder, and points the settings there.

**Fix:** the export keeps the setting, and writes new keys where it points.

**Test:** `exporting_again_keeps_another_folder_for_keys`.

**Cost:** a path outside the exported folder may be meant for another machine, so an export of keys is then refused.

Found by: a tester of the operator's commands.
