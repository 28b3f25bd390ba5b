# A record that could not be read, or had rotted, left the old version's files in the game

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** Two reads of `.patchswarm/installed` failed, or one bit of it had flipped. The update ended with 0, and a pak of the old version, which the new release did not know, stayed for good.

**Cause.** Only the record knows which paths are the installed version's. There was one copy, and one that could not be read counted as none.

**Fix.** It is kept twice, and each update mends a damaged copy. If neither can be had and the disk gave an error, the run ends with 1. So it does for the note of what was before, and for a rewrite's notes.

**Test.** `a_rotten_record_does_not_leave_the_old_versions_files_in_the_game` in `crates/update/src/install/tests/known_wrong.rs`, and `a_note_that_cannot_be_read_is_not_taken_for_none` in
`crates/cli/tests/commands/update_read_errors.rs`. They were run without the fix, and failed.

**Cost.** One more note, as large as the record. A note on a sector that stays bad stops every update until the player deletes it, as the message says.
If both copies rot, or the only one that an earlier program wrote, the game is like one from an installer: the update knows only the versions that its release lists.

**Independent check.** None yet.
