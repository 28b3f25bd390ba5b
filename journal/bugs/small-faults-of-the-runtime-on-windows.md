# On Windows, keys were readable by other users, and three smaller things were wrong

Found as W13. Severity S3. Mended.

**Found by.** The independent review of the Windows build.

**How it showed.** By reading: (a) a key took its folder's access list; (b) a new folder in `C:\` could not be flushed; (d) sparse files counted at their full
length; (e) one held file left all later ones sparse.

**Cause.** The code for Windows left these out.

**Fix.** (a) A secret gets a list with its user alone. (b) If the parent cannot be opened, the new folder is flushed. (d) The allocated size counts. (e) Each
file is finished whatever became of the others.

**Test.** (a) `only_its_owner_may_read_a_secret_key` in `crates/cli/tests/commands/windows.rs`. (e)
`a_file_that_cannot_be_finished_does_not_leave_the_later_ones_undone` in `crates/runtime/src/patch/tests/repairs.rs`. (b)
`a_folder_is_made_in_one_that_cannot_be_opened_to_be_synced` in `crates/runtime/src/files/mod.rs`, on Linux. Wine cannot show (b) or (d), and they have not run on Windows.

**Cost.** None.

**Independent check.** Wine gives the group whatever the owner has, so the first test cannot ask for more than that others have nothing. It now also asks for a
mode that only our own list gives.
