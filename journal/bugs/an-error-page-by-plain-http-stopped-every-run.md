# A site that sends missing files to a plain-HTTP page stopped every run

Found as new. Severity S3. Mended.

**Found by.** An independent tester, who tried to break the fixes to mirrors.

**How it showed.** No statement existed yet, the request for one was redirected from HTTPS to an error page by HTTP, and the command exited with 7.

**Cause.** [Refusing such redirects](redirects-led-from-https-to-http.md) had made that an error.

**Fix.** The redirect is still not followed. If it leads to a URL that does not name the file, it counts as the server's word that it has none. A
first fix took every failed redirect for that, and so missed withdrawals, as a second tester showed; a loop, or a redirect to the file itself, is an
error again.

**Test.** `a_site_that_redirects_missing_files_to_plain_http_has_no_statement` in `crates/cli/tests/commands/slow_web.rs`.

**Cost.** A statement that lies behind such a redirect under another name is missed. An error page whose URL quotes the missing path cannot be told
from the file itself, and still gives exit 7.

**Independent check.** An independent tester reran the first case, which now exits with 0. But with a withdrawal in place, the origin down, and the request for it
redirected to plain HTTP or in a loop, a player now saves the patch where it had exited with 7 (3 of 3).
After the second fix, a loop, a malformed location and a redirect to the file by plain HTTP each gave 7, and a plain error page gave 0 (3 of 3). An error page whose query names the missing file gives 7 again.
