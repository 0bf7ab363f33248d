# Private keys passed the searches of `publish` and `export`

**How it showed.** A ticket key was published if any text came before it. An export passed a folder with the root key, or with
keys outside `keys`, and wrote through a link.

**Cause.** The ticket key was sought only at a file's start. The export searched two folders for one kind of key, and judged a
path by its text.

**Fix.** The key is sought after each first line of PEM. The export searches its whole folder, for operators' and nodes' keys too,
and resolves links.

**Test.** `a_key_is_found_however_it_was_saved_and_a_games_own_secret_is_not`,
`an_export_finds_any_key_in_its_folder_and_writes_none_through_a_link`.

**Cost.** An export reads every small file in its folder.

Found by: testers of the clients and of the operator's tools.
