# A SOCKS5 login failed where none was needed

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to `get` and the libraries.

**How it showed.** `all_proxy` had a login, and the proxy took only callers without one. Nothing could be fetched.

**Cause.** The SOCKS library offers one method in its greeting, which is the login if there is one.

**Fix.** A proxy that declines that method is called again without it. A login that is rejected as wrong is still an error.

**Test.** `a_socks_proxy_that_wants_no_login_is_called_without_ours`.

**Cost.** Each connection through such a proxy takes two calls.
