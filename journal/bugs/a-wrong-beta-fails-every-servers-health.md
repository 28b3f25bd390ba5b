# A wrong beta fails every server's health

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** After a beta that was made without `--keys`, servers that served the live channel well answered 503.

**Cause.** Keys that did not fit any one channel counted as the server's own fault.

**Fix.** That is only the warning `release_ended` while another channel's live release is served.

**Test.** `a_beta_that_was_made_for_other_keys_is_only_a_warning`.

**Cost.** A server whose ticket fits only the beta also answers 200, with the warning and its alert.
