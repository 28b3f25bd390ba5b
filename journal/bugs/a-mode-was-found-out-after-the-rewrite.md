# A mode that could not be set was found out only after a rewrite in place

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** Another user's file needed its executable bit. Every run exited with 1, and the pak was absent.

**Cause.** Only the commit asked whether the modes can be set.

**Fix.** A rewrite asks too, before it begins.

**Test.** `a_mode_that_cannot_be_set_is_found_out_before_a_rewrite` in `crates/cli/tests/commands/update_endings.rs`. It needs root.

**Cost.** None.

**Independent check.** An independent tester reran the first case: both runs exited with 1 and named the file, and the pak stayed in its place.
