# A promotion fails every server's health check

Found as new. Severity S3. Mended.

**Found by.** An independent check of swarms under faults.

**How it showed.** For a second after each promotion, sound servers answered 503 with `starting`.

**Cause.** The new release became the shown one before it had reported.

**Fix.** It does so at its first report.

**Test.** `a_promotion_fails_no_health_check_and_lowers_no_counter`.

**Cost.** None.
