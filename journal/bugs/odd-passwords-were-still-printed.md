# Errors still showed a password with a space, or with a mark that divides a URL

Found as new. Severity S3. Mended.

**Found by.** An independent tester of [the last fix](passwords-in-refused-urls-were-printed.md).

**How it showed.** `get` quoted `me:my secret`, `me:12#secret`, `me:12?secret` and `me@x.com:a/secret` whole, and the end of `me:a@b/secret`.

**Cause.** The filter split a message at white space, and ended a login at the first `/`, `?` or `#`.

**Fix.** Unless a URL plainly has no password, all from its first `:` to the last `@` before the next URL or the line's end is hidden. `http://me:12/a@b` is a
well-formed URL with a port and no password, and [is now hidden too](a-refused-url-shows-a-password-that-begins-with-digits.md).

**Test.** `a_password_may_hold_spaces_and_the_marks_that_divide_a_url` in `crates/mirror/src/passwords.rs`.

**Cost.** If a URL has a password and also an `@` in its path, its host is hidden too. An older test expected that host, and no longer does.

**Independent check.** An independent tester saw the first cases hidden, and judged the changed test as strict, since it hides more. Of 17 odd passwords, `a]/secret`,
`a:12/secret` and two that hold `://` were still printed, besides the form named above. Today all of those are hidden.
