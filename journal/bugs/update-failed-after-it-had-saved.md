# `update` exited with 1 after it had said "saved", if its download could not be deleted

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check failed one system call at a time. One gave `saved`, and then exit 1 with "cannot delete .patchswarm/download".

**Cause.** An error in tidying up became the run's own.

**Fix.** Once the game is ready, it is only a warning, and the next run tidies up.

**Test.** `a_download_that_cannot_be_deleted_does_not_fail_a_saved_update` in `crates/cli/tests/commands/update_faults.rs`.

**Cost.** None.
