# `release` made the withdrawn release again

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With `--keys`, the same `--number` and the same build, it gave the withdrawn release's id, and exited with 0.

**Cause.** A manifest held no time and no chance, so the same inputs gave the same id.

**What did not hold.** `publish` and `release` first [looked for a withdrawal](publishing-again-gave-the-withdrawn-patch.md) in the folder of `--keys`. An independent tester made every
release with the first one's keys, withdrew the second, and made it again (2 of 2). The check also let [a damaged statement stop the next release](a-damaged-statement-stopped-the-next-release.md).

**Fix.** Each manifest has a random salt. The check is gone.

**Test.** `the_same_build_released_again_is_not_the_one_that_was_withdrawn` in `crates/cli/tests/commands/releasing_again.rs`.

**Cost.** 16 bytes. A manifest that is lost cannot be made again from the build and the keys.
