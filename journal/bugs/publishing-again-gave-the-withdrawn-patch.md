# Publishing the same file with the same keys gave the withdrawn patch again

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `publish --keys` exited with 0, and printed the withdrawn patch's id.

**Cause.** A manifest holds no time and no chance.

**Fix.** It is refused, with exit code 5, if that patch's withdrawal lies beside the keys.

**Test.** `the_withdrawn_patch_is_not_published_again_by_mistake` in `crates/cli/tests/commands/withdrawals_missed.rs`.

**Cost.** None.

**Independent check.** An independent tester saw it refused after a withdrawal by the manifest's path. After one by its URL, whose file lies beside
the keys under another name, it was published again (3 of 3).
