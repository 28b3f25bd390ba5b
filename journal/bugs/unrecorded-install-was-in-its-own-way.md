# An install with no record had its own empty folder refused as "in the way"

Found as F22. Severity S3. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** The model test found it: `update` exited with 5.

**Cause.** The installed version was guessed by its files alone, and a tie went to the new build, so the old one's empty folders stayed.

**Fix.** Folders break the tie, and count alone if a version has nothing else.

**Test.** `an_install_with_no_record_loses_its_empty_folders_like_any_other` and `an_unrecorded_version_of_nothing_but_an_empty_folder_is_removed` in
`crates/update/src/install/tests/outcomes.rs`.

**Cost.** None.

**Independent check.** Exit 5 came again when the guess was wrong: if the old version's files were all modded, or the game had made folders that the new one lists. Now,
with no record, an empty folder that any version lists is no obstacle. `an_unrecorded_versions_empty_folder_is_no_obstacle_though_its_files_are_modded` shows it.
Checked again: nested empty folders gave way to a file, with all the old files modded too, and a save in them gave 5 and stayed.
