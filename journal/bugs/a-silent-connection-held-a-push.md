# One silent connection held a push for ten minutes

Found as new. Severity S2. Mended.

**Found by.** The independent test of buckets, logins and certificates.

**How it showed.** One upload got no answer. The push waited for 600 s, and then failed.

**Cause.** The only limit was on a whole request, which must be long enough for a slow line, and the time for retries was no longer.

**Fix.** A request is given up once no byte has moved for 40 s, or 20 s for the ledger, and is then sent again.

**Test.** `an_upload_that_gets_no_answer_is_sent_again`, in `crates/cli/tests/commands/store_faults.rs`, and the unit tests of `crates/store/src/bucket/http.rs`.

**Cost.** We keep an HTTP client of our own under the S3 library, in about 100 lines.
