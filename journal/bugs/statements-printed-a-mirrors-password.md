# `amend` and `withdraw` printed a mirror's password

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** It stood in the line `to upload`.

**Cause.** Only errors and events were cleaned of passwords.

**Fix.** That line is too.

**Test.** `a_statement_is_announced_without_a_mirrors_password` in `crates/cli/tests/commands/secrets.rs`.

**Cost.** None.

**Independent check.** An independent tester removed a mirror that had a password, and then withdrew the patch. Neither command printed the password.
