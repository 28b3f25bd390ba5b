# One error from a mirror passed for there being no withdrawal

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With the origins down, a mirror answered the request for the statement with 503, and served the patch. The player saved a
withdrawn patch at once, though the guide gives a mirror 10 s.

**Cause.** [The save waited](a-mirror-outran-the-withdrawal.md) for one request to end, however it ended.

**Fix.** Only a statement or "not found" is an answer. A mirror that has supplied something and has not answered is asked every second, for 10 s.

**Test.** `a_mirror_that_fails_at_first_to_give_the_withdrawal_is_asked_again` in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** A mirror that always fails on that request holds up a save until 10 s after its first use. A quick one may be asked twice.

**Independent check.** The fix was read, and its test run. Neither found a fault.
