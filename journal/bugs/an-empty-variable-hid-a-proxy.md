# An empty `HTTP_PROXY` sent requests past the proxy in `http_proxy`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The request went direct, without a word.

**Cause.** The library takes the first variable that is set, even if it is empty.

**Fix.** That is now the error for a proxy that cannot be used, which names the variables.

**Test.** `nor_is_one_whose_variable_has_an_empty_twin_in_upper_case` in `crates/cli/tests/commands/environment.rs`, which fails without the fix.

**Cost.** Such a user must unset one of the two.

**Independent check.** An independent tester reran the first case, and the request failed with the error that names the variables.
