# A slow `amend` overwrote a withdrawal's file

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes to the operator's commands.

**How it showed.** Two amendments waited for a dead origin, and `withdraw` went ahead without its turn. The second amendment then replaced the file
that `withdraw` had said to upload.

**Cause.** A command waits 30 s for its turn, since nothing may keep a patch from being withdrawn. An amendment wrote its file without looking at what
was there by then.

**Fix.** It looks just before it writes, and ends with 11 if a withdrawal is there.

**Test.** `one_that_is_slow_does_not_overwrite_a_withdrawal_that_was_written_meanwhile`.

**Cost.** None.

**Independent check.** An independent tester reran the first case: the late amendment ended with 11, and the withdrawal's file stayed.
