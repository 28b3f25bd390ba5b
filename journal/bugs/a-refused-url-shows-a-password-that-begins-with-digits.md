# An error showed a password that begins with digits

Found as B85. Severity S3. Mended.

**Found by.** An independent test of leads.

**How it showed.** `https://me:2468/secret@host/` was quoted whole.

**Cause.** The filter took the digits for a port, and the rest for a path.

**Fix.** All from the first colon to the last `@` is hidden, whatever follows the colon. An older test wanted `http://a:80/b@c` shown, and now has that without the port.

**Test.** `a_password_may_begin_as_a_port_does` in `crates/mirror/src/passwords.rs`.

**Cost.** A URL with a port and an `@` in its path is shown in part. Such a URL is well formed, so it is still dialled as it is written.
