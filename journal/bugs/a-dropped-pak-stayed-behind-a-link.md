# A dropped pak that the player had moved to another disk stayed in the game

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The player had moved a pak and a folder elsewhere, and linked them. The next version dropped both. The update ended with 0, and the game still saw them.

**Cause.** At a dropped path, only a file in a file's place or a folder in a folder's counted as installed.

**Fix.** A link in the place of a dropped file is set aside. So is one in the place of a dropped folder, if it leads to files that the old version lists and to nothing else. What it leads to is not touched.

**Test.** `the_link_to_a_dropped_file_or_folder_is_set_aside` in `crates/update/src/install/tests/known_wrong.rs`. It was run without the fix, and failed.

**Cost.** The names behind such a link are read.

**Independent check.** None yet.
An independent tester reran the first case and tried six linked folders, and nothing behind a link was touched. A link was also set aside when a save
behind it had the name of a shipped file, and one stayed for a stray `.DS_Store`.

**The rest.** If saves lie behind the link too, it must stay, and an update deletes nothing behind a link. The dropped file now stays on record: `update` exits with 5, `verify` names it and
`installed` says `changed`, until the player deletes it. The test is `a_dropped_file_that_lies_with_saves_behind_a_link_is_named_until_it_is_gone`. See [one state for an install](../one-state-for-an-install.md).
