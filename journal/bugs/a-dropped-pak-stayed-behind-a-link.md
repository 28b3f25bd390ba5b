# A dropped pak that the player had moved to another disk stayed in the game

Found as new. Severity S1. Partly mended.

**Found by.** An independent tester of the clients.

**How it showed.** The player had moved a pak and a folder elsewhere, and linked them. The next version dropped both. The update ended with 0, and the game still saw them.

**Cause.** At a dropped path, only a file in a file's place or a folder in a folder's counted as installed.

**Fix.** A link in the place of a dropped file is set aside. So is one in the place of a dropped folder, if it leads to files that the old version lists and to nothing else. What it leads to is not touched.

**Test.** `the_link_to_a_dropped_file_or_folder_is_set_aside` in `crates/update/src/install/tests/known_wrong.rs`. It was run without the fix, and failed.

**Cost.** The names behind such a link are read.

**Independent check.** None yet.
An independent tester reran the first case and tried six linked folders, and nothing behind a link was touched. A link was also set aside when a save
behind it had the name of a shipped file, and one stayed for a stray `.DS_Store`.

**Still open.** If the player has moved a folder elsewhere and linked it, and it holds both saves and files that a release drops, those files stay. Taking the link away would hide the saves from the game, and
an update deletes nothing behind a link, where another install may need it. The player's data comes first. The expected failure is `a_dropped_file_leaves_a_linked_folder_that_holds_saves_too`.
