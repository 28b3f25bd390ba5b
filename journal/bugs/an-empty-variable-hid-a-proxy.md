# An empty `HTTP_PROXY` sent requests past the proxy in `http_proxy`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The request went direct, without a word.

**Cause.** The library takes the first variable that is set, even if it is empty.

**Fix.** The variables are read as curl reads them, so an empty one counts as unset. At first it was an error that named the variables.

**Test.** `an_empty_variable_does_not_hide_its_twin_and_a_login_may_hold_a_domain` in `crates/cli/tests/commands/environment.rs`, which fails without the fix.

**Cost.** None.

**Independent check.** An independent tester reran the first case under the first fix, and the request failed with the error that names the variables.
