# Publishing the same file with the same keys gave the withdrawn patch again

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `publish --keys` exited with 0, and printed the withdrawn patch's id.

**Cause.** A manifest holds no time and no chance.

**Fix.** It is refused, with exit code 5, if that patch's withdrawal lies beside the keys.

**Test.** `the_same_patch_published_again_has_another_id` in `crates/cli/tests/commands/releasing_again.rs`. [A salt](releasing-again-gave-the-withdrawn-release.md) has since replaced that check.

**Cost.** None.

**Independent check.** An independent tester saw it refused after a withdrawal by the manifest's path. After one by its URL, whose file lies beside
the keys under another name, it was published again (3 of 3).
