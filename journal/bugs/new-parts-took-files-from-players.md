# New or renamed parts took files from players

**How it showed.** A language that became a part, or whose part was renamed, was deleted with exit 0. So was one that gained a file at the first
division, or whose files were in two parts. `--first-parts` deleted installed files that had become a `later` part.

**Cause.** Once the record listed any parts, the disk was not looked at. Before that, a sample of the files that were in one part only decided.

**Fix.** `Selection::keeping_files` starts from the files that the install has and that no due part would bring. For each it adds the part that costs the
least download. It adds none that the player has declined or is dropping. A part that they already did without comes only if half of it is there:
otherwise one file that moves into a pack of textures would give everyone that pack.

**Tests.** `an_install_gets_the_least_parts_that_keep_its_files`, `parts_that_are_new_or_renamed_take_no_file_from_a_player`.

**Cost.** A new part that holds one old file goes to every player who has that file.

Found by: testers of installs and of a studio's week, and public reports on other launchers.
