# `amend` and `withdraw` never printed a warning

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With a flipped bit in the last amendment, `amend --origins-down` built on the published list without a word. The advice to run a command again, when its file
could not be written, was lost too.

**Cause.** These commands set up no log.

**Fix.** They log warnings to standard error.

**Test.** `a_damaged_amendment_is_not_passed_over_in_silence` in `crates/cli/tests/commands/amendments.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** The first script passes, and the warning for an unreadable note was printed too.
