# A damaged statement in a read-only folder stopped a withdrawal

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** `withdraw` exited with 1 and told nobody, though the origin was up.

**Cause.** It moves a damaged statement out of its way, and gave up if it could not.

**Fix.** It then passes over the file, and uses those statements that it can read.

**Test.** `a_damaged_statement_that_cannot_be_moved_away_stops_no_withdrawal` in `crates/cli/tests/commands/withdrawals_beside.rs`. It was run without the fix,
and failed.

**Cost.** None.

**Independent check.** An independent tester withdrew past damaged statements in a read-only folder, behind a link, and on the web after the origin
had moved. The origin was told each time.
