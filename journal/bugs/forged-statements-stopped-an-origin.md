# Strangers' forged statements kept an origin from serving

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** 64 callers with no ticket sent statements with false signatures, 29 Mbit/s in all. The origin's loop did nothing else, and a player of 8 MiB had not finished after 40 s.

**Cause.** The first forgery closed the link, but those that had come behind it were all checked too, on the loop. So one handshake bought about 800 checks.

**Fix.** Nothing more is read from a link that has sent a forged statement. That holds after a withdrawal too, when nobody is banned.

**Test.** `after_a_forged_statement_no_more_from_that_link_are_checked` in `crates/cli/tests/commands/statements.rs`. It was run without the fix, and failed.

**Cost.** None.
