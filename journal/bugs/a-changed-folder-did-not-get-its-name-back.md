# A folder that was changed under the name of a download does not get its name back

Found as new. Severity S3. Open.

**Found by.** An independent tester of the fixes.

**How it showed.** A rotten folder lay at `OUTPUT.partial`, [waiting for its repair](a-withdrawal-left-a-rotten-output-renamed.md). The player deleted a file
there, or changed one's length. The next `get` heard of a withdrawal, and left the folder under that name. No bytes were lost.

**Cause.** `give_name_back` opens the patch, which fits the folder to its shape, and that counts as the start of a repair.

**Fix.** None yet. Left to try: rename the folder without opening it.

**Test.** The expected failure below, in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** None.

**Still open.** If a patch is withdrawn while its rotten folder awaits repair at `OUTPUT.partial`, and the player has deleted or resized a file there, `get`
refits the folder, says nothing of any copy that it sets aside, and leaves it under that name. The expected failure is
`so_does_a_folder_from_which_the_player_has_deleted_a_file_meanwhile`.
