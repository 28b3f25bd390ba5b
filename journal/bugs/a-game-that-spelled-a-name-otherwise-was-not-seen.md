# On exFAT through FUSE, `update` missed a game that had a file open in another case

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** With `Level.pak` open, `level.pak` was rewritten under the game. And just after a pak had left its path, the other spelling still answered,
and the commit ended with 1 trying to set it aside.

**Cause.** That driver gives each spelling a number of its own, and the kernel remembers each for a second. Open files were compared by their exact names.

**Fix.** They are compared with their case folded. A name that the releases spell in two ways counts as present only if its folder lists it.

**Test.** `a_file_that_is_in_use_under_another_spelling_stops_the_commit` in `crates/update/src/install/tests/refusals.rs`. It was run without the fix, and
failed. The second fault needs such a disk, which the tests do not have: the tester's script shows it, and
`a_respelled_name_that_its_folder_does_not_list_is_not_there` in `survey.rs` tests only the rule.

**Cost.** Except on [the disks whose leases are trusted](../bindings-for-one-call.md#the-worst-gaps), an open file whose path differs from a changed one's only in case stops an update with 6.

**Independent check.** An independent tester reran the first cases on exFAT: a file that was open in another case stopped the update with 6 (6 of 6),
and a respelled pak was committed (3 of 3). 112 random updates with changed spellings left nothing wrong.
