# A damaged amendment's file stopped `withdraw`

Found as new. Severity S2. Mended.

**Found by.** An independent tester, who tried to break the fixes to statements.

**How it showed.** With the origin up, `withdraw` exited with 3, told nobody, and advised the publisher to copy the file again from the publisher.

**Cause.** It read the earlier statement as `amend` must, though a withdrawal builds on none.

**Fix.** A file that cannot be parsed is renamed to end in `.damaged`, and the command goes on.

**Test.** `a_damaged_amendment_stops_no_withdrawal` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** Origins that only that file named must be given by `--peer`.

**Independent check.** An independent tester reran the first case, and `withdraw` told the origin and exited with 0.
