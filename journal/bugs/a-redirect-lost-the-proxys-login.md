# A redirect lost the login for the proxy

Found as new. Severity S2. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** Behind a proxy with a login, an `http://` mirror or manifest that redirected to another host got 407 for ever. And a 407 for a statement counted as
"there is none", though no server had been asked.

**Cause.** The HTTP library adds that login to the first request only, and drops it at a redirect to another host.

**Fix.** We follow redirects ourselves, so each is a request of its own. A 407 is no answer about a statement. A 401 still is, like a 403: it comes from
the server, and sites whose URLs carry a token for one file give it for every other.

**Test.** `a_proxy_is_logged_in_to_after_a_redirect_too` and `a_proxy_that_wants_a_login_has_not_said_that_there_is_no_statement` in `crates/cli/tests/commands/web_faults.rs`.

**Cost.** A redirected request has no `Referer`.

**Independent check.** An independent tester ran the first case again (6 of 6 pass), and a 407 for the statement gave 7. With each of the five redirect codes, a site's
own login followed a redirect within the site and never reached another.
