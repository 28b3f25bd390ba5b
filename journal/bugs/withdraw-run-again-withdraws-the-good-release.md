# Running `withdraw` again, as advised, withdraws the good release

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** With one origin down, `withdraw CHANNEL` exited with 7 and asked to be run again. By then the studio had rolled back, so the second run withdrew the good release, and exited with 0.

**Cause.** The command acted on whichever release was live, and its advice named none.

**Fix.** `withdraw`, `unlock` and `amend` settle once which release they act on, and print its version. Any advice to run them again gives that release's manifest. The same command line is refused after the rollback: see [the other order](a-rollback-in-the-other-order-withdraws-the-good-release.md).

**Test.** `the_advice_of_an_unfinished_withdrawal_holds_after_the_rollback`.

**Cost.** None.
