# `get` left an executable bit that the patch did not have

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** If a folder differed from the patch only in that a file was executable, `get` said `saved` and left the bit on.

**Cause.** The hand-over only ever set bits.

**Fix.** It clears them too, unless the file has another name, as in a backup by hard links.

**Test.** `a_file_that_the_patch_does_not_mark_as_executable_loses_the_mark` in `crates/cli/tests/commands/folders.rs`, which fails without the fix.

**Cost.** One more `stat` for each file.
