# `release` made the withdrawn release again

Found as new. Severity S3. Partly mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With `--keys`, the same `--number` and the same build, it gave the withdrawn release's id, and exited with 0.

**Cause.** Only `publish` had [the check](publishing-again-gave-the-withdrawn-patch.md).

**Fix.** Both have it.

**Test.** `the_withdrawn_release_is_not_made_again_by_mistake` in `crates/cli/tests/commands/releasing_again.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester made every release with the first one's `--keys`, withdrew the second, and made it again (2 of 2). Nothing in the folder of the
keys says where the other releases lie. `withdraw` could leave a copy there, which was not tried. The tester also found that [a damaged statement stopped the next release](a-damaged-statement-stopped-the-next-release.md).

**Still open.** `release --keys` and `publish --keys` look for a withdrawal only in that folder. If it lies in another, the same build with the same `--number` and options gives the withdrawn
release again, with exit code 0. Leave `--number` out, or raise it. The expected failure is `nor_is_one_made_again_that_was_withdrawn_in_another_folder_than_the_keys`.
