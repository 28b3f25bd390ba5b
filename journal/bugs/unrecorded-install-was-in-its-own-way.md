# An install with no record had its own empty folder refused as "in the way"

Found as F22. Severity S3. Mended.

**How it showed.** The model test found it: `update` exited with 5.

**Cause.** The installed version was guessed by its files alone, and a tie went to the new build, so the old one's empty folders stayed.

**Fix.** Folders break the tie, and count alone if a version has nothing else.

**Test.** `an_install_with_no_record_loses_its_empty_folders_like_any_other` and `an_unrecorded_version_of_nothing_but_an_empty_folder_is_removed` in
`crates/update/src/install/tests/outcomes.rs`.

**Cost.** None.
