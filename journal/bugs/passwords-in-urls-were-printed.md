# A password in a URL was printed in errors

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** A failed fetch of a manifest showed its whole URL.

**Cause.** Errors held the URL as it was given.

**Fix.** They, and the `mirror_failed` event, show `***` for the password.

**Test.** `a_password_in_a_url_is_never_shown` in `crates/cli/tests/commands/environment.rs`.

**Cost.** None.
