# A certificate that no player accepted replaced the good one

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** After an expired pair was installed, or a chain was joined with no newline, every ticket failed and nothing warned.

**Cause.** Whatever could be parsed was taken.

**Fix.** A renewal is judged as a player would, and is passed over while it fares worse than the present one. A certificate that players refuse is a trouble. Joined files are read whole.

**Test.** `a_certificate_that_players_would_refuse_does_not_replace_a_good_one` in `crates/service/src/http/tls.rs`.

**Cost.** A server that trusts its present certificate's authority, and not the next one's, must be restarted to change.
