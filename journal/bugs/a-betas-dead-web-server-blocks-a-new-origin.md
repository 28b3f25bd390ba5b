# Another channel's dead web server blocks `amend --add-origin`

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The beta's manifest lay on a staging server that answered 503. Adding an origin to the live release exited with 7.

**Cause.** The check that no other channel has that address needed the beta's manifest from the web.

**Fix.** The beta's own `--out` stands in for it. Without that, `amend` names the channel and writes nothing, unless it is given `--address-is-free`.

**Test.** `an_origin_is_added_while_the_betas_web_server_is_down` and `the_address_of_a_beta_that_cannot_be_read_is_not_added`, which failed before.
