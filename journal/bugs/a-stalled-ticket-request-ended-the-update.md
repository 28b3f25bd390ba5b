# A ticket request that stalled once ended the update

Found as new. Severity S3. Mended.

**Found by.** The independent test of reports from the field.

**How it showed.** The line stalled for 6 s before the request's body, and `update` exited with 4.

**Cause.** The service's 408 counted as a refusal.

**Fix.** It is tried again, like a 503.

**Test.** `a_request_that_has_timed_out_at_the_service_is_no_refusal`.

**Cost.** None.
