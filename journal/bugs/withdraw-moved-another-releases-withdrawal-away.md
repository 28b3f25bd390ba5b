# `withdraw` moved another release's withdrawal away

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes to the operator's commands.

**How it showed.** Two releases shared a folder of keys. A read of the first one's withdrawal failed while the second was being withdrawn, and the
file was renamed as damaged. An origin that had been down then served the first release.

**Cause.** The fix that let `withdraw` go on past a statement that cannot be read treated it as a damaged one.

**Fix.** It is passed over, and stays where it is.

**Test.** `withdraw_leaves_a_statement_that_it_cannot_read_where_it_is`.

**Cost.** None.

**Independent check.** An independent tester reran the first case: the file stayed, and an update of that release ended with 11.
