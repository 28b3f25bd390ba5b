# A folder that was made again after a killed update stayed, or was in the way

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** An update was killed just after it had removed an empty folder. The next run made it again, and then left it for good, or exited
with 5.

**Cause.** It went on with the survey from before it had made the folder.

**Fix.** It surveys again.

**Test.** `a_folder_that_was_made_again_is_still_dropped_by_the_update` in `crates/update/src/install/tests/untouched.rs`, which fails without the
fix.

**Cost.** One more survey, in that case.

**Independent check.** An independent tester reran the first cases, and the dropped folder was gone each time.
