# `withdraw` and `amend` blamed the manifest for a wrong key

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** They exited with 3 and said to get the manifest again. The table of codes gives 4 for a wrong key.

**Cause.** The key was passed on as a pin.

**Fix.** They exit with 4, and name the key.

**Test.** `only_the_publishers_key_withdraws` in `crates/cli/tests/commands/statements.rs` asked for the wrong code, and now asks for 4.

**Cost.** A script that looked for 3 must look for 4.

**Independent check.** An independent tester gave `withdraw` the admission key and `amend` an origin's key, and both exited with 4.
