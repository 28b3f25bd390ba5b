# A folder that was changed under the name of a download does not get its name back

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** A rotten folder lay at `OUTPUT.partial`, [waiting for its repair](a-withdrawal-left-a-rotten-output-renamed.md). The player deleted a file
there, or changed one's length. The next `get` heard of a withdrawal, and left the folder under that name. No bytes were lost.

**Cause.** `give_name_back` opens the patch, which fits the folder to its shape, and that counts as the start of a repair.

**Fix.** A file or a folder that awaits its repair, and no longer has its shape, is not fitted when it is opened. It gets its shape as it is written to, and
at the save. Until the first write it is put back just as the player left it, whether the withdrawal lies beside the manifest or comes from a peer.

**Test.** `so_does_one_in_which_the_player_has_deleted_or_resized_a_file_meanwhile` in `crates/cli/tests/commands/withdrawals.rs`. It was run without the fix, and
failed. Beside it, `with_no_withdrawal_such_an_output_is_repaired_and_what_the_player_wrote_is_set_aside` is its converse.

**Cost.** Such a repair takes no room at its start, so it learns of a disk that is too small only when a write fails.

**Independent check.** An independent tester changed a waiting file or folder in 24 ways. Each was put back as it was left after a withdrawal, and was
otherwise repaired with nothing of the player's lost, also across kills and in 54 pairs of changes.
