# Exporting again resets a publisher's `keys` setting

**Shows:** the setting goes back to `keys` in silence. The record of what was signed stays in the other folder, so `key resign` skips those names until the setting is put back.

**Cause:** an export writes keys only into its own folder, and points the settings there.

**Still open, and no fix was tried in code.** To keep the setting would hide the new keys, and to follow it could write private keys to a path that is meant for another machine.

**Test:** `exporting_again_keeps_another_folder_for_keys` is expected to fail.

Found by: a tester of the operator's commands.
