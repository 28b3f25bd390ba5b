# `release` made the withdrawn release again

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With `--keys`, the same `--number` and the same build, it gave the withdrawn release's id, and exited with 0.

**Cause.** Only `publish` had [the check](publishing-again-gave-the-withdrawn-patch.md).

**Fix.** Both have it.

**Test.** `the_withdrawn_release_is_not_made_again_by_mistake` in `crates/cli/tests/commands/releasing_again.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** The first script passes, but a withdrawn release is still made again if `--keys` names an earlier release's folder. A cut
amendment in that folder now fails `release` with 3, after all its work (2 of 2 each).
