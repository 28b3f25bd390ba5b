# One flipped bit in an origin's state folder undid a withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** Restarted, the origin served the patch, and a player saved it.

**Cause.** There was one copy, and a damaged one counted as none.

**Fix.** There are two, each is synced before a receipt, and both are read and written again at a start.

**Test.** `rot_in_the_state_folder_does_not_undo_it` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** One more synced file for each statement.

**Independent check.** An independent tester flipped a bit in the first of the two kept files. The origin started withdrawn, and a player exited with 11 (one run).
