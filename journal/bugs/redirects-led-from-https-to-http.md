# Redirects led from HTTPS to HTTP

Found as new. Severity S3. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** With `--publisher`, a manifest followed such a redirect, and statements and mirrors always did. Whoever was on the path could hide a withdrawal.

**Cause.** It was forbidden only for a manifest whose publisher was not pinned.

**Fix.** It is forbidden for every request.

**Test.** `no_redirect_leads_from_https_to_http_even_with_a_pinned_publisher` in `crates/cli/tests/commands/web_faults.rs`, and
`a_redirect_keeps_a_login_within_its_site_and_never_leaves_https` in `crates/mirror/src/body.rs`.

**Cost.** A mirror that redirects so can be used only by its `http://` URL.

**Independent check.** An independent tester saw no request over plain HTTP, pinned or not. There is a further cost: a site that redirects missing files to an `http://`
error page now makes every run exit with 7, over the statement that it lacks.
