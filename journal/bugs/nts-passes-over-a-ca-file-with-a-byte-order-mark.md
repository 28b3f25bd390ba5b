# NTS passes over a file of certificates that begins with a byte order mark

Found as new. Severity S3. Open.

**Family.** Wrong clocks.

**Found by.** The independent test against public reports from the field.

**Promises.** None.

**How it showed.** With such a file in `SSL_CERT_FILE`, an origin did not trust its NTS server. HTTPS took the same file.

**Cause.** The NTS library loads its own roots, and does not use `crates/mirror/src/certificates.rs`.

**Fix.** None yet, though the error now names the mark. Left to try: give the library the roots that HTTPS uses.

**Test.** It has no expected failure yet. It has been shown only by waiting in vain for a real NTS server's time.

**Cost.** None.

**Still open.** NTS does not read an `SSL_CERT_FILE` that begins with a byte order mark, so the origin gets no time from a server that only that file vouches for.
