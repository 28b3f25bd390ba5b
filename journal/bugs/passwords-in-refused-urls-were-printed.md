# The help, and errors about a malformed URL, still showed its password

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, `--help` showed the values of `PATCHSWARM_MANIFEST` and `PATCHSWARM_MIRROR`. So did errors about a URL
with a mistyped scheme, or with a slash in its password.

**Cause.** [The first fix](passwords-in-urls-were-printed.md) hid a password where a URL was fetched, and only if the URL was well formed.

**Fix.** Every failure of the command and of the C library, and the help, now pass through that filter, which also takes malformed URLs. One case
cannot be told from a port and a path: a password of digits, followed by a slash.

**Test.** `nor_is_one_in_a_url_that_is_refused` and `nor_does_the_help_show_one_from_a_variable` in `crates/cli/tests/commands/environment.rs`.

**Cost.** None.

**Independent check.** The help hid the passwords in both variables. Errors still showed one with a space, one of digits and then `#` or `?`, one with a slash
after a user's name with `@`, and the end of one with `@` and then a slash.
